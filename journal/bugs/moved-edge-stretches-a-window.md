# An edge that moved to midnight stretched a window

**Found by** a tester of [the fix for a fourth edge](clock-change-gives-a-fourth-edge.md), a model, by reading. No release had it.

**Showed as** a list of `last=6h` at 06:30 in London that covered 00:00 to 06:30, on the day before summer time. The schedule needs three edges a day for that.

**Cause** The first of a day's two edges moved back, also if it was a window's beginning. The tester expected a refused list or a leak. By reading it is the leak: a bank judges a night's window by its question's length (`Agreed.inUsualNight`), so one that had agreed to six hours would have paid for 6.5 from its cap. No cap is passed.

**Fix** For a beginning, the second of the two moves forward to the next midnight. A window that would then be empty still begins earlier, but stays within one hour, which is the least that a bank can agree to.

**Test** `NightlyTest.anEdgeThatMovesToMidnightStretchesNoWindow` failed first for 1, 6 and 12 hours. `WindowEdgesTest` shows that banks still answer. A throwaway sweep of 1,920 schedules, in five zones and around their changes of the clocks, found no window stretched past its hours and no gap. Only 15 kept a fourth edge, all with a window of minutes, which is the known case.

**Cost** Once a year such a window is up to an hour shorter. Its question skips most of each day anyway, or overlaps the night before.

Windows of whole days are still longer when the clocks go back, and [after a move of the schedule](clocks-moved-schedule-loses-two-days.md). That is meant, since no hour may be skipped, and the page on privacy now says so.
