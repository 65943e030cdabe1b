# A move to fewer hosts dropped records

**Found by** the tester of the operator's tools, a model.

**How it showed.** A bank of eight was relocated to three hosts, as the runbook allowed. The take-over printed `linked` and shut the old copy out, though 6 of 80 partitions had no copy. Every run was incomplete.

**Cause.** The take-over compared only receipts, which are in the catalog. Nothing asked whether the pieces had come along.

**Fix.** A copy that waits also says whether its catalog lists a piece that none of its running machines has. Its take-over is then refused, also with `--give-up`, since such a bank can't commit a list. In the copy's first seconds the command waits, as its machines have yet to report.

`relocate` can't decide this. The bank is stopped, a load may have only two copies, and the new hosts may be meant for a restore.

**What failed.** The first version counted every report. In its first second a node can report on a log that its member has only partly replayed, and so lack nothing. The test caught that once other changes had moved its timing. Now only reports count that have reached the revision at which the copy was first asked.

**Test.** `sim/TakeOverTest.aCopyWhoseRecordsStayedOnOtherMachinesDoesNotTakeOver`.

**Cost.** One more bit leaves a bank. A take-over can take one more dial, three seconds.
