# A moved schedule made a window that the banks had not agreed to

**Found by** the clocks tester, a model.

**Showed as** an incomplete daily list after a move from 23:00 to 02:00, so that two days were in none.

**Cause** [The window reaches back to the last one's end](nights-moved-schedule-skips-a-day.md), which makes 48 hours. Banks agree to 25 by default, so it had only the allowance.

**Fix** If a night's standing question is agreed, its stretched window takes as many turns as agreed windows would cover it. The move has left them unused: two turns need 24 hours since the last. Each record of the long list is in the list of one of those windows, which 0.3.0 would have let out, with a cap each.

**Test** `NightsTest.aWindowThatAMoveHasStretchedTakesTheTurnsOfItsDays`.
It fails if the window counts at its stretched length.

**Cost** Two days share one list and one cap. A batch of the disclosure log says how many turns it took.
