# A rerun of a window with no end isn't known as one

**Found by** the runs tester, a model.

**Showed as** a rerun of `--since DAY`, an hour after the first run, that ended at a cap which that had met. Under the default cap it let out 19 new records.

**Cause** `Precedents` looked for the repeated run only among those with a window of a like length. One with no end is measured up to the time of asking, so the same question was soon unlike itself.

**Fix** A repeat has the same snapshot and window, and lengths aren't compared.

**Test** `PrecedentsTest.aLaterRerunOfAWindowWithNoEndFollowsTheFirstRun` failed before the fix, also for a window that begins after it is asked for. The tester's script passes on real processes.

**Cost** None.
