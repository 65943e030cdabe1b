# A damaged spare copy stayed after a scrub

**Found by** the history tester, a model.

**Showed as:** `scrub` called all copies sound, and a damaged fourth copy stayed for minutes.

**Cause:** Repair covered only the partitions that a node holds, and open loads.

**Fix:** `Repairer` fetches any damaged file again that the catalog lists.

**Test:** `StorageFaultTest.aScrubReplacesADamagedSpareCopy`. Written with the fix, and seen to fail
with it switched off.

**Cost:** None.
