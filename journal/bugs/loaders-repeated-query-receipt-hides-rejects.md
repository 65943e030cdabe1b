# A repeated query's receipt hid its rejected rows

**Found by** the loaders tester, a model.

**Showed as** `rejected: 0` in the repeat of a load that had rejected 80 of 100 rows. With `--completes`, the
repeat completed the day.

**Cause** The stored receipt had no such count, and the repeat made one up.

**Fix** The receipt keeps the count, and the repeat is judged by it.

**Test** `LoadingTest.aQuerysKeyGivesItsFirstReceiptToThatQueryAlone`. It failed before the fix.

**Cost** A new field in the receipt. One from before 0.4.0 still reads as 0.
