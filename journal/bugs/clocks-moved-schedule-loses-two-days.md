# A moved schedule makes a window that the banks have not agreed to

**Open.** No fix has been tried, and it has no test yet.

**Found by** the clocks tester, a model.

**Showed as** an incomplete daily list after a move from 23:00 to 02:00, so that two days were in none.

**Cause.** [The window now reaches back to the last one's end](nights-moved-schedule-skips-a-day.md), which makes 48 hours. Banks agree to 25 by default, so it has only the allowance.
