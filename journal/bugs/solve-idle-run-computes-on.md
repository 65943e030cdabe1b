# A run that a node has dropped computes on

**Found by** the tester of load, a model, by reading.

**Cause.** A node's own step outlives a call in which a peer has failed. If the gateway was gone too, the node dropped the run as idle without ending it, so the step went on with memory that no longer counted.

**Fix.** An idle run is ended like any other.

**Test.** `NodeSolverTest.aStepThatOutlivedItsCallEndsWithItsIdleRun` fails without the fix.

**Cost.** None.
