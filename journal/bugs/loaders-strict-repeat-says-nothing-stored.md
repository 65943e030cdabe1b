# A strict repeat said that a stored load was refused

**Found by** the loaders tester, a model.

**Showed as** exit 2 from the repeat of a committed load under its key, after other loads had moved the bank's
typical values.

**Cause** The repeat was judged like a new load, against today's profile.

**Fix** It only compares its rows with the first's, and gives the warnings that the rows alone explain.

**Test** `LoadingTest.aStrictRepeatGetsTheFirstReceiptWhateverWasLoadedSince`. It failed before the fix.

**Cost** None.
