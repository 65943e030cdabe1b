# A single score was announced as a coming list

**Found by** a tester of the pages, a model.

**Showed as** The list said that a run was under way, whose list would follow.

**Cause** Only audits were left out.

**Fix** Scores are left out too.

**Test** `MishapsPageTest.aSingleScoreIsNoComingList`. It was not seen to fail for this cause before the fix.

**Cost** None.
