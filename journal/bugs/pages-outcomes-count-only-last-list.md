# Outcomes lost the records that were judged and deleted in one night

**Found by** the pages' testers, models.

**Showed as** Three records were judged and deleted, the question was run again, and Outcomes counted three fewer.

**Cause** `OutcomeApi` counted only a night's last list.

**Fix** A night is every list of the question since its baseline, with each record at its best rank.

**Test** `ComparisonTest.aNightHasEveryListSinceItsBaseline` covers which lists count. No test covers the whole route, which needs nights twelve hours apart.

**Cost** Outcomes reads each list of its 30 nights.
