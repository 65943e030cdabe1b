# Two stray quotes swallowed the rows between them

**Found by** the loaders tester, a model.

**Showed as:** Of 50 rows from `psql` or a tab-separated `COPY`, 20 were read, and one had another's
values.

**Cause:** CSV's quoting was applied to exports that never quote.

**Fix:** Under `psql`'s rule, quotes are plain text (`CsvDialect`). Elsewhere a record of several
lines is refused if its first and last lines are each a whole row without the quotes. Asking that of
any inner line would refuse notes that really hold such a line. Where only text ids are read, a last
line with a comma before a space is taken for prose.

**Test:** `CsvLinesTest.strayQuotesSwallowNoRows` and `whatOnlyResemblesAFlawLoads`.

**Cost:** One more look at each character of quoted fields, not timed. In a lone column, a text id
with a line break is refused.
