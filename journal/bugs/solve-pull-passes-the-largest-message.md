# A region's pull can pass the largest message

**Found by** the solver's tester, a model, by reading. No run has shown it.

**Cause.** A pull's size allowed for its records' features, but not for the distances that each cites, up to one a neighbor. With 1,000 neighbors, 32,768 records could take 131 MB, and the run would fail.

**Fix.** The size allows for the neighbors, like that of the region's other messages.

**Test.** `NodeSolverTest.aPullLeavesRoomForTheDistancesThatItsRecordsCite` failed before.

**Cost.** With 1,000 neighbors a pull has 2,062 records. With 50 it has 31,300.
