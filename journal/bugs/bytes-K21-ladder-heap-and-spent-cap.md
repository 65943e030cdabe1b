# The ladder's heap has no bound, and a run can spend a cap in vain

**Open.** Neither can change a list or pass a bank's limits.

**Found by** a review of the manual against the promises, by a model.

**Showed as** a node with room for one classic run that takes 64 ladder runs, and a run that needs a quarter more than
a bank's cap and spends all of it. The first was shown only as a missing refusal, not as a node out of memory.

**Cause** Only the classic method claims its heap from `NodeSolver`. The ladder's depends on how many records stay
open, which nobody knows beforehand. A region stops taking records at 48 million values, but each run has its own. The
forecast reads every count in the run's favor.

**Fix** None was built. A claim for the worst case would refuse ordinary nights on small nodes, so the ladder would have
to count as it grows, and wait. A stricter forecast gives up runs that fit, as in
[solver-forecast-gives-up-on-easy-run](solver-forecast-gives-up-on-easy-run.md).

**Test** `NodeSolverTest.ladderRunsCountTogether` and `ForecastTest.spendsNoCapThatFallsALittleShort`, both expected to fail.

**Cost** None.
