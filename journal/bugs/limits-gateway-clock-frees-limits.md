# One gateway's clock freed the bank's limits

**Found by** the limits tester, a model.

**Showed as** a second cap, turn, allowance or set of points two hours after the first, when the gateway's clock was 23 hours wrong for one run.

**Cause** Entries were stamped and aged by the leading member's wall clock alone.

**Fix** `Clocks` dates each entry twice: by its stamp, and by its run's times in the ledger. A span has passed only when both clocks say so. A stamp more than a day ahead of its own clock is ignored, so a clock that was years ahead doesn't hold a limit for years. One combined clock that advances by the smaller step was dropped on paper: the coordinators' time is seen only when a run is asked for, so it would lose hours. `--scores` still goes by the coordinators' clock alone, and a report's `at` by the gateway's.

**Test** `ClocksTest`, for six limits and either clock. Its three tests with a clock that moves failed before the fix.

**Cost** A record counts until 24 hours after its run ended. A lone gateway's clock that is set back [can cost a night](access-corrected-clock-costs-next-night.md).
