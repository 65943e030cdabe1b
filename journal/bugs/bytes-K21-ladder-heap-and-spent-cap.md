# The ladder's heap has no bound, and a run can spend a cap in vain

**Partly open:** a run that keeps no proofs for the next, such as a day's window, can spend a cap in vain. Others go on the next night (`ForecastTest.aCapThatFallsALittleShortIsNotSpentInVain`). `norIsItByARunThatKeepsNoProofs` is expected to fail. [Some of the heap](solve-heap-is-not-all-counted.md) is still not counted.

**Found by** a review of the manual against the promises, by a model.

**Showed as** a node with room for one classic run that takes 64 ladder runs, and a run that needs a quarter more than
a bank's cap and spends all of it.

**Cause** Only the classic method claimed its heap from `NodeSolver`. The ladder's depends on how many records stay
open, which nobody knows beforehand. A region stops taking records at 48 million values, but each run has its own. The
forecast reads every count in the run's favor.

**Fix** After each step a node adds up the run's waiting items, covers, open records and candidates, and refuses the run
whose growth takes all runs past 80% of the heap. A claim for the worst case would refuse ordinary nights on small nodes,
and runs that wait for each other's memory on several nodes could wait for ever. So that nobody can have a night refused,
the schedule's run drops the sessions of those that are set aside, which is to them as a restart of the node.

That was not enough. With it, ten runs at once on 250,000 `uniform` records a node ended both nodes of a real cluster, at `-Xmx160m` and at `-Xmx400m`,
before any was refused. A heap dump showed ten probes' batches of about 28 MB each, which nothing counted. So:

- Each climb and search states its working memory, and waits in `WorkingMemory` while those ahead of it fill a fifth of the heap, or what the runs have left. These steps call no other node, so no wait is circular.
  The schedule's don't wait for the others'. A fixed number of runs at once was rejected: one long exact search would hold up every small step on a large heap too.
- A probe's batch takes at most a sixteenth of the heap.
- A region claims a pass's records before it pulls them. Counted afterwards, all runs grew by a pass before one was refused.

Then ten runs committed at 400 MB, but still ended both nodes at 160 MB. The dumps showed 35 MB in the rungs' arrays, which were counted by their items and not their length,
and about 45 MB of the process's own and of gaps in the collector's regions. So the arrays count whole, and the ladders' limit is 64 MB lower.
At 160 MB five of the ten then committed, five were refused, and no node ended. An index that is still on the heap is not counted.

The forecast was left alone. A stricter one gives up runs that fit, as in
[solver-forecast-gives-up-on-easy-run](solver-forecast-gives-up-on-easy-run.md).

**Test** `NodeSolverTest.ladderRunsCountTogether` failed before the fix, and `runsThatAreSetAsideMakeRoomForTheSchedules` is new.
`aClimbWaitsForTheHeapOfAnotherUnlessOnlyThatIsSetAside` and `aRegionIsRefusedBeforeItPullsWhatWouldNotFit` fail without the wait and the early claim.

**Cost** A run that is refused halfway has disclosed its candidates for nothing. On a heap of under a gigabyte, probes go in smaller batches and a run's steps may wait for each other. That was not timed.
