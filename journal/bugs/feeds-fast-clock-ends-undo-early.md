# A fast clock ended an undo's day and an open load early

**Found by** the feeds tester, a model.

**Showed as:** Ten seconds with a clock 23 hours ahead made a three-hour-old deletion final, and
aborted an open load.

**Cause:** The leader compared its wall clock with times that another clock had stamped.

**Fix:** `WriteTimer` times loads and tickets by each member's monotonic clock. The leader saves the
ages in the catalog every 15 minutes, so restarts don't prolong them for ever. A first version
looked only once a second, and missed a load just before a pause; it now also looks whenever the
position moves.

**Test:** `WriteAgesTest.aWrongClockEndsNeitherAnUndoNorAnOpenLoad`. Written with the fix, and seen
to fail with it switched off.

**Cost:** Time in which all members are stopped doesn't count, so erasure waits that much longer.
Loads from before the upgrade get a new day. A new command at feature level 4.
