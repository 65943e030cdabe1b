# A filtered export lacked its values

**Found by** the tester of the clients, a model.

**Showed as** An export of five records past place 2,000 of the bank's own list had no values, as if they were empty.

**Cause** The 2,000 whose values are kept were counted before the filters.

**Fix** An export fetches the values that its own first 2,000 lack.

**Test** `CasesTest.aFilteredExportHasTheValuesOfALongListsLastRecord`, which was not run without the fix. The tester's script showed the bug there.
