# A text column of Parquet or SQL was read with both decimal marks

**Found by** the loaders tester, a model.

**Showed as:** Beside `1.234,50`, the cell `2.500` was stored as 2.5, even under `--decimal comma`.

**Cause:** Only CSV had a decimal mark. Every other source took a point for a fraction and a comma
for one too.

**Fix:** `DecimalMarks` gives each text column, typed lists included, the mark of `--decimal` or of
its first telling cells. If commas show up after `2.500` was read as a fraction, the load is
refused. A comma-separated file whose first rows show no mark no longer takes a later decimal comma.
So is a table that ends with no text column having shown a mark, though one has `2.500`.
A folder's value follows the same rules.

**Test:** `DecimalMarksTest`.

**Cost:** A text column that has shown no mark yet is read twice, not timed. A column with both
marks now has bad rows. A small load whose text numbers all have three decimals needs `--decimal`.
