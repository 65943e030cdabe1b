# A warm rerun spends its cap on another run's records

**Found by** the core tester, a model.

**Showed as** a rerun of a night's snapshot that ended at a cap which the night had met, with no new record. It took an earlier run with a longer `top`.

**Cause** A rerun withheld only records that had never left. It takes another path than the first run, so it sent needless records that other runs had let out.
The cap also binds a run's own records, so no room was left when `Impasse` asked for the first run's candidates.

**Fix** Until its first impasse is through, a rerun may send only the first run's candidates, as hints too. `Guidance.repeated_run` names that run.
It is now the oldest on that snapshot and not the newest, which may have done with fewer, thanks to leases.

**Test** `SolverNightsTest.aRerunSpendsNoRoomOnAnotherRunsRecords` failed before the fix, on the records that left. The tester's script passes on real processes.

**Cost** More reruns reach an impasse, and so send all of the first run's candidates again. One more field crosses sites.
