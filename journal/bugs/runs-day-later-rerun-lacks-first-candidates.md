# A rerun a day later can't fall back on the first run's candidates

**Found by** the runs tester, a model.

**Showed as** a rerun after 31 hours that ended at an allowance of 0, though the cap had room for all that the first run had sent. Such reruns also took 90 s, and not 5.

**Cause** At an impasse a bank sent only those of the first run's candidates that its cap still counted, and a day later that is none.
And `Discloser` knew only the tightest limit's room, so a spent allowance also cut each batch to one record that had left before, and forbade those behind a new one.

**Fix** A rerun sends all of the first run's unchanged candidates if they fit. `DisclosureLog.Room` also gives the room for records that aren't new, and each kind goes by its own.

**Test** `SolverNightsTest.aRerunOnALaterDayNeedsNoAllowanceAndFewBatches` failed before the fix. The tester's script passes on real processes.

**Cost** Such a rerun takes as much of the day's cap as the first run did, where a few new records might have done. If they don't all fit, only the free ones go, as before.
