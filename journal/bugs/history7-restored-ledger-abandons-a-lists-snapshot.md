# A backup from the middle of a cut cost a list its values

**Found by** the testers of recorded histories and of the operator's tools, both models. The second's script is `operator7-backup-in-mid-cut-drops-snapshot`.

**Showed as** a committed list without values and cases at every bank, after the ledger was restored from a backup that was taken while that list's snapshot waited for a bank.

**Cause** The restored ledger abandoned the snapshot. Its number lay before the gap, so that record replaced the banks' ready one, and they released it.

**Fix** The restore gives such a snapshot a gap of its own, and lists it as it does later ones: without banks, and not to be run. A bank that has it ready keeps it until it is retired, and one that was still cutting it releases it.

**Weighed, and not built** Abandoning it, and listing it again when a bank names it. An abandoned record may be in the archive by then, and a coordinator that starts from saved state would drop the new one.

**Test** `HistoryGapsTest.aSnapshotThatTheBackupWasCuttingIsKeptForItsListUntilItIsRetired`, which failed without the fix.

**Cost** The hub lists it as `unavailable` until the retention ends, even if it never became ready. Its key is forgotten, so a repeat cuts a new one.
