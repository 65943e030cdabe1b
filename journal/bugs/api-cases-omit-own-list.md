# Cases leave out the bank's own list

The API tester, a model, found 1 of a small bank's 19 cases. Those with no record on the shared list were missing.

The filter guessed its scope from the parameters, and without any kept only the shared list. The route for cases now states that it wants the own list too.
`CasesTest.casesCoverTheBanksOwnList` counted 0 of 30 records before. The fix costs nothing.

The design review also wanted the own list in every export. We left that: an export holds what the page shows under the same filters, and programs
take an unfiltered one for the shared list. The manual now says that the own list comes with the bank as the filter.
