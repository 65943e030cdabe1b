# No node could join once the first machines were gone

**Found by** the storage tester, a model.

**Showed as** a new node that logged for ever that the catalog can't be reached.

**Cause.** Its config named only the first machines.

**Fix.** `aloof setup add` also writes the machines that were added since, as `joiners`, and the node asks those too. The first try put them among `founders`, which `SetupTest` refused: their number fixes an emptied bank's partitions.

**Test.** `SetupTest.aNewNodeKnowsTheMachinesThatCameAfterTheFirstOnes`.

**Cost.** A new field in configs.
