# U took back all of a record's unconfirmed verdicts

**Found by** the clients tester, a model.

**Showed as** With the gateway down, F, B and U left no verdict, where Fraud should stand.

**Cause** A draft knew only the last confirmed verdict, and a new decision wrote over an unconfirmed one. The same went
wrong if U came after the second verdict was confirmed.

**Fix** A draft keeps the change that its last one wrote over, and U goes back to that. A refused change doesn't count,
nor does Enter on an unchanged note. The note that U puts back may never have reached the bank, so it is taken for
erased only if the history shows an erasure and lacks it. The tester's typing fuzzer then showed that an unconfirmed
note that was undone stayed in the field, and went out with her next verdict. U now puts the earlier note there.

**Test** `MishapsPageTest.undoTakesBackOnlyTheLastOfUnconfirmedChanges` and
`anUnconfirmedNoteThatWasUndoneDoesNotStayAsADraft`, and the tester's script.

**Cost** On a record whose notes were erased earlier, U may refuse to put back a note that was never confirmed, and
says "Not undone".
