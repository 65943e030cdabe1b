# A rounded epoch time was stored as exact

**Found by** the loaders tester, a model.

**Showed as:** A spreadsheet's `1.76723E+12` was stored 83 minutes off.

**Cause:** Any spelling of a number was taken for a count.

**Fix:** A count that lacks its last digits is a bad row if it is spelled as spreadsheets or C's
`%g` round, and so is any float32. Refusing every such count, as for ids, would refuse the exact
`1.7067762E9` of Java, Python and R.

**Test:** `EventTimesTest.aTimeThatMightBeMisreadIsRefused` and `aCountInAFloat32IsRefused`.

**Cost:** An exact count that happens to be spelled like a rounded one is refused too.
