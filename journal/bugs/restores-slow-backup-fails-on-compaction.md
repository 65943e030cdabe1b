# A slow backup failed at the first compaction

**Found by** the restores tester, a model.

**Showed as** exit 1, "No running machine has a sound copy", for a whole bank.

**Cause.** The 30 s of patience ran from the start, and reading the folder back is no progress.

**Fix.** They run from the first failure.

**Test.** `AttemptsTest`, which failed with the old rule.

**Cost.** A backup of an unreachable site gives up one attempt later.
