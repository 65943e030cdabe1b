# Rows above a CSV header were dropped

**Found by** the loaders tester, a model.

**Showed as:** 60 rows above the header, or a sorted list of deletions, were skipped as titles, with
exit 0. So were the rows under a first header that lacked a wanted column.

**Cause:** A line counted as a row only if most of all its cells were plain numbers, and a later,
fuller header won over the first.

**Fix:** `CsvColumns.couldBeRow` also looks at the cells that the load would read: the id and the
features. An earlier header with lines under it is refused as two headers. A first version refused a
group label such as `Values,` above a list of text ids and reasons, which a run over resaved samples
showed. So above several columns, a text id without a digit, in a line with empty cells and at most
half of the features, is still taken for a title.

**Test:** `CsvLinesTest.rowsAboveTheHeaderAreRefusedWhateverTheirOtherCells` and
`aFullerHeaderDoesNotHideTheFirst`.

**Cost:** A title that could be a row is refused, such as one word above a lone column of text ids.
