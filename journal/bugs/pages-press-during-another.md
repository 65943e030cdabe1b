# A press during another was ignored

**Found by** a tester of the pages, a model.

**Showed as** An Undo that was confirmed while another was pending was never sent, under a green "Undone". JSON did nothing during a CSV export.

**Cause** An action ignored every press while it was pending.

**Fix** It ignores only a repeat. Other presses wait their turn, and a failure stays in sight when the next one succeeds.

**Test** `MishapsPageTest.anUndoThatIsConfirmedDuringAnotherIsSent`, which was seen to fail before the fix. Also `aSecondExportFollowsOneThatIsUnderWay`.

**Cost** None.
