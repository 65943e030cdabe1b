# A deletion by text ids passed over a second header

**Found by** the readers tester, a model.

**Showed as:** Under a second header `replaced_by,id`, the ids of the first column were deleted.

**Cause:** Beside a text id a lone `id` was taken for a value, and a deletion expects no other name.

**Fix:** In a deletion, such a line is a header unless it holds a number or its id has a digit.

**Test:** `CsvLinesTest.aSecondHeaderThatMovesATextIdIsRefused`.

**Cost:** A deletion's row like `alice,ID` is refused. A second header with a digit in the id's old
place is still taken for a row.
