# A change of the clocks over midnight skipped a day

**Found by** the nights tester, a model.

**Showed as** lists of 25, 27 and 27 March for a schedule at 23:30 in America/Nuuk.

**Cause** A night's day was the local date of the moment at which it was due, which the change had moved past midnight.

**Fix** `Nightly.dayOf` finds the day whose night it is. Windows, the feeds' day and the wait all use it.

**Test** `ScheduleChangeTest.aNightThatTheClocksMovePastMidnightKeepsItsDay`. It failed before the fix.

**Cost** None.
