# An expiry reported a count from another position

**Found by** the history tester, a model.

**Showed as:** `expire --before` said 0 records, and removed 300 that were acknowledged while it
counted.

**Cause:** The count was taken at one position, and the expiry applied at whichever came.

**Fix:** The expiry holds only at the counted position. If it is overtaken, it has other commits
held, as an undo does, and counts again.

**Test:** `LateCommandTest.anExpiryCountsWhatItRemovesAmidAStreamOfLoads`. The simulation now checks
each expiry's count. Written with the fix, and seen to fail with it switched off.

**Cost:** Loads may wait up to 4 s at a time. If counting takes longer than that and loads never
pause, the expiry fails after 20 tries and changes nothing.
