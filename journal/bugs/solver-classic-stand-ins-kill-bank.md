# A classic run's stand-ins end the bank's other nodes

**Found by** the solver tester, a model.

**Showed as** With one of three nodes down, a classic run ended the other two with `OutOfMemoryError`. Two overlapping
classic runs did the same.

**Cause** Each shard's need was compared with the whole heap, and nothing added them up.

**Fix** `NodeSolver` adds up the claims of all its runs and shards, and refuses the one that would pass 80% of the heap.

**Test** `NodeSolverTest`, which needs the new constructor and so was not run on the old code. The tester's script
passes.

**Cost** Near that limit, a classic run is also refused when a node stands in for one that only lags.
