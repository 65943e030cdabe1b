# New bad rows hid behind old ones

**Found by** the tester who chased leads, a model.

**Showed as** 20 old bad rows were deleted on a day whose 20 rows were all bad. The poll loaded nothing, and called the day complete.

**Cause** The growth of their count stood for the number of new ones.

**Fix** The feed's note keeps the lowest 1,024 hashes of the bad rows' ids, of 32 bits each. Up to there the count is exact but for collisions, and beyond it is an estimate.

**Test** `ServerCases.newRejectsDoNotPassForOldOnesThatAreGone`, which failed before the fix. `RejectSampleTest` covers the estimate.

**Cost** Up to 4 KiB in a feed's note. The first poll after the upgrade still goes by the count.
