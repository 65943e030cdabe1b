# A bank whose admission was repeated could shut a restored ledger out

**Found by** a model, by reading, and then shown on real processes.

**Showed as** "These coordinators are shut out for good" right after `aloof banks --add`. The bank had joined after the backup, and had followed an earlier restore whose clock was an hour fast.

**Cause** A restored ledger [skips past such a revision](operator-restored-ledger-shut-out-by-clock.md) at each bank's first call, but only for the members of its backup.

**Fix** A bank that is added before `--resume` gets the same first call. As for the others, that ends with the first snapshot: a wider gap would take in that snapshot's number, and the banks would retire it. The ledger is then still shut out, and a backup and restore of it mend that, since the bank is a member by then.

**Test** `HistoryGapsTest.alsoForABankWhoseAdmissionIsRepeated`, which failed before the fix. The test after it checks the limit.

**Cost** One entry for each such bank.
