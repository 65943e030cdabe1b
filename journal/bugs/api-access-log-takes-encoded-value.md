# The access log can get a card's number

The API tester, a model, noted that an export with `v%61lue=` in place of `value=` put the value into the access log, which is never cut.

The value was hidden by a pattern over the raw query. The server's own parser now says which parameter it is. That costs nothing.
Beside it, an own list's row has no rank, and was taken for a dropped one, so the log noted an export of the night before. It now goes by the row's change.

The test is `CasesTest.noSpellingOfAFilterPutsItsValueIntoTheAccessLog`. Its one run before the fix failed for a mistake of its own. The second fix has no test.
