# A rebuild without a bank left its snapshots for good

**Found by** the tester of the operator's tools, a model.

**Showed as** a snapshot that the hub didn't know and its bank never released, so that `compact --end-undo` exited with 0 and left a deleted record on disk.

**Cause** Only that bank had the snapshot, and it was left out of the rebuild. The gap began after the highest number that was read, so the bank never named a lower one as forgotten.

**Fix** A restore also makes a gap of each range of numbers that its history lacks. The rest is [as for later snapshots](forgotten-snapshot-keeps-deleted-record.md).

**Test** `RebuildTest.aSnapshotThatOnlyABankHasWhichWasLeftOutCanBeRetired`, which failed without the fix.

**Cost** About 15 bytes in the status for each range. A ledger that an earlier release rebuilt gets them only with its next restore.
