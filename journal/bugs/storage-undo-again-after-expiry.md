# Undoing a load and an expiry as advised lost good records

**Found by** the storage tester, a model.

**Showed as:** With both undone, 157 of 200 records were left, among them 7 wrong ones.

**Cause:** A load that had been put back could only be undone by undoing the put-back. That repeated
the first undo's result, worked out while the expiry stood. And a load's undo took an earlier expiry
for standing even if it had been undone since.

**Fix:** A load that was put back is undone anew, under a numbered key, and the stale way is
refused. An undo finds its rows as if the expiries that were undone since had never been. Once such
an expiry is older than a day its rows may be erased, and the id gets what it had just before the
load: none. To give more, the bank would have to keep expired rows past their day of undo, against
the promise to erase them.

**Test:** `UndoTest.aLoadThatWasPutBackToUndoAnExpiryIsUndoneAnew` and
`anExpiryAndADeletionOfItsRowsCanBeUndoneOldestFirst`. Written with the fix, and seen to fail with
it switched off.

**Cost:** Repeating `undo` after a put-back now undoes the load, where it was refused.
