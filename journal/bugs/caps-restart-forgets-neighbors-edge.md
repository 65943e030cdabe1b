# A restart forgets the neighbors' edge

**Found by** the tester of limits, a model.

**Showed as** one more cut in every day after each restart of a gateway, by `run --neighbors-before`.

**Cause.** A gateway read back only the runs that have a window.

**Fix.** It reads back every run that has an edge.

**Test.** `WindowEdgesTest.theNeighborsEdgeOutlastsARestart`.

**Cost.** None.
