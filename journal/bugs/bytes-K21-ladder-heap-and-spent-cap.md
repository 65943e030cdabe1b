# The ladder's heap has no bound, and a run can spend a cap in vain

**Partly open:** many runs can still end a node with a small heap, and a run can spend a cap in vain. Neither can change a list or pass a bank's limits.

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

That is not enough. With the fix, ten runs at once on 250,000 `uniform` records a node ended both nodes of a real cluster, at `-Xmx160m` and at `-Xmx400m`,
before any was refused. Class histograms showed mostly arrays of primitives that came and went, by their kinds the probes' working memory, which isn't counted.
So a node would also have to limit how many runs compute at once, without letting a long search hold up the night. That was not built, and no test shows this part.

The forecast was left alone. A stricter one gives up runs that fit, as in
[solver-forecast-gives-up-on-easy-run](solver-forecast-gives-up-on-easy-run.md).

**Test** `NodeSolverTest.ladderRunsCountTogether` failed before the fix, and `runsThatAreSetAsideMakeRoomForTheSchedules` is new.
`ForecastTest.spendsNoCapThatFallsALittleShort` is expected to fail.

**Cost** A run that is refused halfway has disclosed its candidates for nothing.
