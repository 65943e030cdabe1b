# The undo of a feed's load without rows didn't put its watermark back

**Found by** the tester of connectors, a model.

**Showed as** a deleted record that came back and a correction that was overwritten, with exit 0. A feed had run on a half-filled table, and that load was undone.

**Cause.** [An earlier fix](users-idle-load-outlasts-undo.md) wrote such a load's watermark over the standing one, whose value was then gone.

**Fix.** It is a version of its own, which stands only while the one that it read does (`NoteVersions`). So it goes with its own undo, and with that of a load under it.
Polls must not push out the watermarks of loads with rows, so the 17th newest is written over the one under it, as all were before.

**Test.** In `LateCommandTest`, `aPollsWatermarkGoesWithItsOwnUndoOrThatOfALoadUnderIt` and `noNumberOfPollsPushesALoadsWatermarkOut` fail without the fix.

**Cost.** Up to 16 more watermarks a feed, and a new field in the saved catalog. Of two polls at once, one can exit with 1, as with any two loads of a feed.
