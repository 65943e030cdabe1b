# An idle node kept other banks' candidates

**Found by** a model that listed the manual's limits. It was read, and not shown on processes.

**Cause.** A node that misses a run's end dropped that run only at its next request. So other banks' values stayed in its memory until the next run, or for good at a bank that had left.

**Fix.** The node looks each minute, and drops a run after 30 idle minutes. A run that does go on repeats that node's work, as it did before.

**Test.** `NodeSolverTest.anIdleRunIsDroppedWithoutAnotherRequest`. It calls the new method, so it can't run on the old code, and it doesn't cover the node's timer.

**Cost.** None.
