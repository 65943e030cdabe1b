# In a file of ids alone, 12.000 deleted record 12

**Found by** the clients tester, a model.

**Showed as:** `aloof delete` removed record 12 and left 12000, with exit 0. And `psql`'s output of
one column was refused.

**Cause:** A header without any separator counted as comma-separated, where 12.000 is a fraction.
Rules were looked for only with two columns or more.

**Fix:** That reading needs a comma in the header. Otherwise the id is refused with a word on
`--decimal`, as it is in a text column of Parquet or SQL. A lone column may have a rule and a row
count; with text ids, only if the rule is right under the header.

**Test:** `CsvLinesTest.aLoneColumnIsNotTakenForCommaSeparated` and
`aLoneColumnMayHaveWhatOthersHave`.

**Cost:** None.
