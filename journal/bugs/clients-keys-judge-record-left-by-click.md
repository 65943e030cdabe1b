# Keys judged the record that a click had left

**Found by** the clients tester, a model.

**Showed as:** With a lookup or an undo of X waiting, she clicked Y and typed a verdict. X opened
and got it.

**Cause:** A click gave up only the waiting keys and a step by J or K. A lookup or an undo still
opened its record, before the keys typed after the click were played. A failed lookup by the Find
button left later keys to the record that was open.

**Fix:** A click or link aborts one signal, `untilMoved`. That ends a lookup, and an undo is made
without opening its record. A failed lookup puts the focus in its field.

**Test:** `KeysPageTest.keysAfterAClickJudgeItsRecordThoughALookupOrAnUndoWaited` and
`keysAfterAFailedLookupJudgeNothing`.
They fail without the abort and the focus.

**Cost:** Any click ends a slow lookup, as it ends a step.
