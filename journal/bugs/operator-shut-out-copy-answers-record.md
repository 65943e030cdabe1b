# A copy that was shut out answered `record` and `backtest`

**Found by** the operator tester, a model.

**Showed as** a deleted record, printed with exit 0 by the old machines.

**Cause.** The guard let the role `backup` call anything, so that a closed copy can be saved. The site's own folder uses that role to read records.

**Fix.** The guard names the backup's methods, and passes others only while a restore is storing its pieces. The first try asked a follower's own state for that, which lagged and refused a drill's restore in the simulation.

**Test.** `OneLiveCopyTest.oldMachinesThatReturnAfterARestoreAreShutOutForGood`.

**Cost.** None.
