# A member that is behind still costs a node its stored indexes

**Open.** It changes no list and passes no limit. No fix was tried, for lack of time.

**Found by** the tester of the fixes for floors and indexes, a model, on real processes.

**Showed as** one of ten stored indexes left. A Raft member had been down during a change of schema, the whole bank stopped, and that member came back first with a plain node.

**Cause** [The first fix](index-stale-catalog-replaces-index.md) compares only positions, and a change of schema moves none. `Indexer.tend` also sweeps by that member's old placement.

**Fix** None. A node could leave its folder alone until it has heard a member that is current, as its heartbeats tell it.

**Test** `IndexerTest.andSoDoesOneThatHasMissedAChangeOfSchema`, expected to fail.

**Cost** None.
