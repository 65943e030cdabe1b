# A schema's draft read only the first rows

**Found by** a tester, a model, that tried other products' bug reports.

**How it showed.** A million payments, sorted by amount, gave a draft without a logarithm. The list then had 0 of 30 odd records, against 30 for the shuffled file.

**Cause.** The draft stopped reading at 200,000 rows. A folder's later files were never opened. So a later gap got no `missing` value, and a later text id no `"ids": "text"`, either.

**Fix.** It reads every row. Counts, extremes and the ids' type are exact. Quantiles and the deviation come from the values of the rows with the lowest hashes, of the id and the row's numbers.

| Sample | Outcome |
|---|---|
| A reservoir, or every nth row | Not built. The last digit of a scale, or a tail near the threshold, would still depend on the order |
| The lowest hashes of the id alone | Not built. A wrong id column with few values would choose whole groups of rows |
| The lowest hashes of the row, for each column apart | Chosen. Any order gives the same draft, and a sparse column gets a full sample |

A flag that is too rare for the sample gets its step from the exact extremes.

**Cost.** On four busy cores, 4 million rows of 40 features in Parquet take 9.6 CPU seconds, against 4.3 for the first rows. 2 million rows of CSV, with a column of names and one of times, take 8.2 against 7.1.
At first the CSV took 23, nearly all of it in finding out why each name or time is no number.

**Test.** `SchemaDraftTest.theOrderOfALargeSourcesRowsAndFilesDecidesNothing`.
