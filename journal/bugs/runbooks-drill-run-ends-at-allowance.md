# A drill's run ends at the allowance

**Found by** the runbooks' tester, a model.

**Showed as** an `incomplete` run in the drill of a sound backup, which was taken just after a night.

**Cause.** The drill has the backup's policy and its used account, so its run had only the allowance.

**Fix.** `aloof drill` grants its bank one night.

**Test.** `DrillTest.aDrillListsAndLoadsWithNothingButTheBanksBackup` now drills after a night, and without any allowance. It was not run on the old code.

**Left:** the backup's cap, budget and agreed questions still hold, since a drill's coordinator may be on another host.

**Cost.** None.
