# A repeat of an undone load said that it was committed

**Found by** the clients tester, a model, as a lead.

**Showed as:** Under the key of a load that was undone, a load ended with exit 0 and no rows, so
`--completes` could call the day complete.

**Cause:** The first receipt was returned, whatever had become of its load.

**Fix:** The repeat is refused while an undo of that load stands. Loading the rows again would let a
late retry overrule the undo.

**Test:** `LoadingTest.aRepeatOfALoadThatWasUndoneIsRefusedUntilItIsPutBack`, which failed before.

**Cost:** One more call to the catalog for a repeat.
