# An undo loses a late row of the same query

**Found by** the sixth tester of data, a model.

**Steps.** Poll a staging table that is emptied each time. A second batch has lower versions than the first, and is passed over. Undo the first. The records go back to older values than the second batch had.

**Cause.** A query's own stamps are no [grounds](loads-undo-does-not-wait-for-a-feed.md). That is right only for rows that are the same as their stamps.

**Fix.** They count for every other row that is passed over.

**Test:** `OtherDatabaseTest.norAPollThatALateRowOfItsOwnQueryHasLostTo`, which failed before the fix.

**Cost.** A poll that passes over such rows searches the stamps once more. That was not timed.

**Left.** A late row [beside the newer one](undo-loses-late-row-beside-a-newer.md) can still be lost.
