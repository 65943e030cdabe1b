# A rerun of the night cost the next one

**Found by** the guards tester, a model.

**Showed as** a night that ended at the cap, a day after the operator had repeated the last one.

**Cause** Only runs that the schedule had asked for were taken as last night's.

**Fix** `Nights` defines a night once, for turns, the cap, points and lost entries: a scheduled run with the runs of its question on its snapshot.

**Test** `AllowanceTest.aRerunOfTheNightDoesNotCountAgainstTheNext`, which failed before the fix.

**Cost** What a retry of an incomplete night adds is that night's too, within that night's cap.
