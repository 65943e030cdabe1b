# A drill beside a slow link was never told to wait

**Found by** the operator tester, a model.

**Showed as** a drill that became live at production's first absence, although production was linked when it was restored.

**Cause.** The drill was told to wait only if production confirmed its lead within 500 ms. Otherwise it dialed again, and left no trace.

**Fix.** `Fence` tells a restored copy to wait whenever the ledger knows another as live. That asks nobody, so no delay can sway it.

**Test.** `FenceTest.aDrillThatIsRestoredWhileTheLiveBankIsAwayWaits`.

**Cost.** As in [operator-K2-drill-takes-over](operator-K2-drill-takes-over.md).
