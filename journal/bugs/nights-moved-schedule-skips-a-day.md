# Moving the schedule left a day in no daily list

**Found by** the nights tester, a model.

**Showed as** a move from 23:00 to 02:00, made at 15:00, after which the next `days=1` list began a day after the last one had ended.

**Cause** `Nightly.window` closed only gaps of less than a day, and windows that end at midnight leave exactly one. The last window was looked for only in two days of runs. A waiting night was dropped if the time or the zone changed at all.

**Fix** A window always begins no later than the last one ended, which is taken from the schedule that is replaced. A night that is due moves to the nearest of the new times. The ledger refuses a schedule that was worked out before a night began, and the leader works it out again. Running the missed night by itself was rejected: it could come within 12 hours of the next, whose turn at the banks it would take.

**Test** `ScheduleChangeTest`: `aMovePastMidnightSkipsNoDay` and the two after it, and `aScheduleThatWasWorkedOutBeforeANightBeganIsRefused`. They failed before the fix.

**Cost** One list covers two days. It [takes two turns](clocks-moved-schedule-loses-two-days.md). Ledger format 4.
