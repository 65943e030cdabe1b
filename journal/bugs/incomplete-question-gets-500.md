# An incomplete question got 500

**Found by** the tester of the API, a model.

**Showed as** 500 for `{"questions":[{}]}` and `{"questions":[null]}`.

**Cause.** Required fields were checked only at the top of a body.

**Fix.** The items of every list are checked too.

**Test.** `JsonTest.theItemsOfAListAreCheckedToo`, which failed first.

**Cost.** None.
