# The keep rule starves an undo (fixed)

**Found by** the tester of recorded histories, a model, on real processes.

**Showed as** "Other loads kept overtaking the undo" for 1.5 million rows, while analysts asked for scores and nobody loaded.

**Cause.** Each score cuts a snapshot, which applies the keep rule as an expiry. The undo asked the nodes again, and wrote all its rows again, after any expiry.

**Fix.** The nodes say how old the undo's oldest row is. If only the keep rule has run, and has not reached that row, the commit is sent again at once. Making snapshots wait for the undo would have helped only one that takes under 4 s.

**Tests:** `UndoTest.anUndoGetsThroughAStreamOfSnapshotsUnderAKeepRule` and `butBringsNoRowBackThatTheRuleHasReachedMeanwhile`. They were not run before the fix.

**Left.** If the rule has reached one of its rows, the undo is still written again, so a large one whose rows keep expiring can still give up.
