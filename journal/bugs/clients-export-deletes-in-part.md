# A deletion by the page's export left the ids that begin with a digit

**Found by** the clients tester, a model.

**Showed as** 8 of 20 UUIDs deleted, with no warning.

**Cause.** The export guards such ids with an apostrophe, which the loader took for a part of them.

**Fix.** One id with an apostrophe before a digit refuses its source, unless `--verbatim-ids` is given. Taking it off would be a guess.
The other ids that the export guards [came later](files-export-still-deletes-in-part.md).

**Test.** `IdsTest.oneIdThatIsGuardedForASpreadsheetIsRefusedUnlessVerbatim`, which fails without the fix.

**Cost.** Ids that really have that form need the option.
