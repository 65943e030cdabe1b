# A snapshot that was cut during a restore's hold lacked a member

**Found by** the tools tester, a model.

**Showed as** a latest list over half of the records. A bank's nightly job cut a snapshot after the ledger's restore, before the operator had repeated `aloof banks --add`, and ran it after `--resume`.

**Cause** The hold refused a bank's runs and not its cuts.

**Fix** It refuses both. The operator may still cut and run during the hold, since those commands are its own, and its lists name their banks. But a snapshot since the restore can't be run once an admission during the hold shows that it lacks a bank.

**Test** `SettingsTest.aBankCutsNoSnapshotWithTheBackupsMembers` and `theOperatorsCannotBeRunOnceAnAdmissionIsRepeated`.

**Cost** A bank's cut waits for `--resume`.
