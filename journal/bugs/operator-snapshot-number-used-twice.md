# A second restore used a snapshot's number again

**Found by** the operator tester, a model.

**Showed as** a list without an acknowledged record, after 200 snapshots were cut within 200 seconds between two restores of one backup.

**Cause** A restored ledger resumed runs and snapshots at the clock's seconds, which the numbers could outrun. The bank answered a known number with its old pin.

**Fix** They resume at the restored revision, which is the clock's milliseconds. No number is above the revision that made it, so a ledger whose revision is past a bank's uses none of that bank's numbers. See also `operator-restored-ledger-shut-out-by-clock`.

**Test** `HistoryGapsTest.moreSnapshotsThanSecondsUseNoNumberTwice`. It failed before the fix.

**Cost** Numbers have 13 digits after a restore, in place of 10. Ledger format 4.
