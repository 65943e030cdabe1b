# The page gave another question's score as exact

**Found by** the API's tester, a model.

**Showed as** Beside a cut-off of 522 on a list with `neighbors-before`, "Get its pooled score" gave 0.65, and disclosed the record for that.

**Cause** A single score is against all records.

**Fix** Such a list has no button, and says why. Nor has a provisional one.

**Test** `CasesPageTest.aListAgainstOlderRecordsOffersNoScoreOfAnotherQuestion`.
