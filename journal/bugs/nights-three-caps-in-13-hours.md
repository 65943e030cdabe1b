# Over two caps left in 13 hours

**Found by** the nights tester, a model. No release had this bug.

**Showed as** 510 new records in 12 hours and 15 minutes, under a cap of 200 and no allowance. The operator reran a night with a longer top ten minutes before the next one, and then moved the schedule to 12 hours after that.

**Cause** [A rerun belongs to its night](access-longer-rerun-costs-next-night.md), however late it discloses. So `Nights.countedAgainst` let every later night ignore it, and the rerun and two nights each had a cap.

**Fix** Only the first night after a rerun ignores it. A night that begins 12 hours or more after that one counts it, as in 0.3.0. This only adds to what is counted.

A late rerun and the next night can still let out two caps within minutes, where 0.3.0 had them share one. That is the price of a rerun that doesn't cost the night.

**Test** `NightsTest.aRerunCountsAgainstTheSecondNightAfterIt`, which failed before the fix.

**Cost** If a rerun and two nights fall within 24 hours, the second night shares its cap and points with the rerun. That takes a move of the schedule, a night that began late, or a day of 23 hours.
