# A CSV row of the wrong width was stored with shifted cells

**Found by** the loaders tester, a model.

**Showed as:** An unquoted `1,234.50` in the first row, or a lost field among rows that end in a
separator, put cells under the wrong features, with exit 0.

**Cause:** The first row alone set the usual width, and the header's width, and any down to its last
name, passed beside it.

**Fix:** `CsvShape` gives a file one width: the commonest among its first rows that fit the header.
Any other is a bad row. If that width is over the header's and a row of the header's width ends in
an empty cell, either kind may be shifted, and the file is refused.

**Test:** `CsvLinesTest.aRowOfAnotherWidthThanTheOthersIsBad` and
`aSeparatorAtTheEndOfOnlyMostRowsIsRefused`.

**Cost:** Rows of two widths no longer load from one file, even if they differ only by separators at
the end.
