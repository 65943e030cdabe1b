# A plain run took the night's turn

**Found by** the guards tester, a model.

**Showed as** a night that ended at the allowance, hours after a plain run.

**Cause** The schedule waited for the same turn as everyone, and other turns spent its cap.

**Fix** With a schedule, only its nights and their reruns open turns of the default questions. A turn from before there was a schedule [goes to the allowance if it fits](limits-schedule-had-a-second-turn.md), and still counts against the cap.

**Test** `AllowanceTest.underAScheduleNoRunByDaySpendsTheNightsCap` and `aRunBeforeTheFirstNightLeavesItItsTurnWithinTheSameCap`. Both failed before the fix.

**Cost** With a schedule, a plain run by day has only the allowance of new records.
