# A restore succeeded without its pieces

**Found by** the restores tester, a model.

**Showed as:** All three disks were replaced during a restore, which then exited with 0 for a bank
without records.

**Cause:** Until the catalog lists them, nothing repairs the pieces, and nothing checked them again.

**Fix:** `PieceCopier.restore` offers all pieces again once they are listed, and sends those that a
machine lacks. A check before the listing would have left the same gap.

**Test:** `StorageFaultTest.disksLostBeforeARestoreHasListedItsPiecesAreFilledAgain`. Written with
the fix, and seen to fail with it switched off.

**Cost:** The backup and every copy are read once more. Not timed.
