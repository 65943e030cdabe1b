# Outcomes left out the bank's own list

**Found by** a tester of the pages, a model, in a browser.

**Showed as** 20 judged rows of the day's own list counted as 1. A lost own list counted as an empty one.

**Cause** The page added up the bands of rank, and an own list's records are in none. It also opened on the full list, while the List opens on the day's.

**Fix** The API gives `all`, `ownListOnly` and `lacks`. The page opens on the list that the analyst last had.

**Test** `CasesPageTest.outcomesCountTheOwnListAndAJudgedRecordHasItsPlace` and `outcomesNameALostOwnList`.
