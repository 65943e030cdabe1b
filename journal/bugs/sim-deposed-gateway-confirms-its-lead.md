# In the simulation, a deposed gateway confirmed its lead

**Found by** seed 907084 on release 0.3.0.

**Showed as** a run that never ended. A gateway woke from a pause and confirmed term 2 after its successor had confirmed term 3.
The coordinator took the two for copies of the bank, and the bank waited for the operator.

**Cause** The model of Raft, not the product. A message of term 1 reached the waking member 7 s late, and installed the state that its sender had saved *since*, in term 3.
So the member had caught up without hearing of the later term. In Raft a snapshot comes with its sender's term, and `Replica.leaderTerm` also requires the last applied entry to be of the member's own term.
We first suspected the gateway's check, which is sound. That is why 32 tries on real processes showed nothing.

**Fix** In `SimRaft`, a member that still leads installs no saved state.

**Test** `KitTest.aLateMessageTeachesADeposedLeaderNothingOfALaterTerm`, which failed before. `RatisLogTest.aDeposedLeaderNeverPassesForCurrent` now asserts the same of the real log.

**Cost** None.
