# A race switched the check for stripped times off

**Found by** a tester, a model, by reading.

**Would show as** records that lose their event times with exit 0.

**Cause.** A load without times that counted none in the bank noted that at its commit. A load with times could commit in between, and its note was overwritten.

**Fix.** The count has a note of its own, with the position that it holds for. It counts only if no load with times and no undo came after that.

**Test:** `StrippingTest.orThatWasLoadedJustAfterAnotherLoadHadFoundNone`.
