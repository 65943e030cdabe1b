# A load that was undone anew was shown as put back

**Found by** the clients tester, a model.

**Showed as:** After an undo, its undo and a second undo, the Loads page said "Put back".

**Cause:** The page kept only the oldest of a load's undos.

**Fix:** A load is undone if any of its undos stands.

**Test:** `MishapsPageTest.aLoadThatWasPutBackAndUndoneAnewIsShownUndone`.
It fails if only the oldest undo counts.

**Cost:** None.
