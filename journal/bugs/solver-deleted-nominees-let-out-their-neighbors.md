# After its nominee is deleted, the records around a group leave

**Found by** `SolverNightsTest`, which failed once under load.

**Showed as** 1,760 new records on a night of `copies` where 250 suffice. With the order of replies fixed by a seed, it showed for 20 of 38 seeds.

**Cause** A run learns from its hints that groups are ordinary, and should go first. Once their nominees were deleted, no hint told it. The records around the groups have higher bounds than the members, so they went first, unless a few groups happened to be offered early.

**Fix** A bank says how many of its hints were for ordinary groups whose nominee is gone, and the coordinator counts those as it would have. Then 46 of 46 seeds let out at most 260.

**Test** `SolverNightsTest.settlesTiesAroundEqualRecordsAlsoAfterTheirNomineeIsDeleted`, now in four fixed orders, of which three showed the bug.

**Cost** One more count crosses sites. Questions with a window are as they were.
