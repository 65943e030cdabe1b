# A whole price was read as negative

**Found by** the tester of sources, a model.

**Showed as** `250,-` and `1'200.-` were stored as -250 and -1200, without a warning.

**Cause** `NumberText` took any final dash for accounting's minus.

**Fix** Only a dash right after a digit is a minus. After a decimal mark it makes a bad row that says why. So does one after a leading yen sign, as in `¥1,000-`, where the dash closes the amount.

**Test** `DecimalMarksTest.aDashThatMayMeanNoCentsIsNoMinus`, which failed before the fix.

**Other ways** Reading 250 would be a new guess: a writer of trailing minuses that keeps the mark spells -250 the same way.

**Cost** Such files are refused.
