# A deletion by the page's export still left ids like `#1005` and `DEC-003`

**Found by** the files tester, a model.

**Showed as** 2 of 10 records deleted, with no warning.

**Cause.** The export and the loader each had a rule on which ids get an apostrophe, and the loader's knew only digits.

**Fix.** Both use `SpreadsheetGuard`. An id that it could have made of another refuses its source, unless `--verbatim-ids` is given.

**Test.** `IdsTest.oneIdThatIsGuardedForASpreadsheetIsRefusedUnlessVerbatim`, which fails without the fix.
`CsvTest.aMendedRejectKeepsAnIdThatASpreadsheetWouldRun` now gives that option for its id `'-x`, which is also the export of `-x`.

**Cost.** Ids that really have such a form need the option.
