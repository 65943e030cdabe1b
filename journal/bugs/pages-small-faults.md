# Five small faults of the pages

**Found by** a tester of the pages, a model, in a browser.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| Under Group by, "Dropped" and another bank's filter showed the wrong cases | Cases are made only of own listed records | Those filters show rows, and no case's form | `CasesPageTest.filtersThatNoCaseCanPassShowTheirRows` |
| With text ids, a typo was reported as a second header | A header can have a number for a name, so the line is unclear | It is still refused, but the message begins with the bad value | `CsvLinesTest` |
| A keep rule offered an Undo that is refused | Its receipt looked like a load's | It has `keepRule` | `LoadsPageTest.aKeepRuleOffersNoUndo` |
| Agreeing to a lower "For each bank" did nothing | A consent only ever raises it | The page asks, and withdraws and agrees in one edit | `CasesPageTest.agreeingToFewerForEachBankLowersTheAgreement` |
| "It answered null" | A provider's 500 has no code | The message gives the status | `OpenIdProviderTest.aFailureWithoutACodeIsNamedByItsStatus` |
