# Reruns of old nights passed the cap

**Found by** the access tester, a model.

**Showed as** 6,039 distinct records that left within a minute, under a cap of 5,000. No release had this bug.

**Cause.** [A rerun belongs to its night](guards-rerun-costs-next-night.md), and ignored all runs of earlier nights, however recently those were rerun.

**Fix.** Only a scheduled run ignores reruns.

**Test.** `AllowanceTest.rerunsOfOldNightsShareOneCap`, and for points `NightsTest.rerunsOfOldNightsShareOneLimitOfPoints`.

**Cost.** Several reruns in one day can end at the cap, as in 0.3.0.
