# A gateway with a fast clock stalled every run

**Found by** the nights tester, a model.

**Showed as** a run that stayed in round 0 until its deadline, because one gateway's clock was 7 hours ahead.

**Cause** `RunHost.isOpen` compared the gateway's wall clock with a deadline from the coordinator's.

**Fix** A gateway gives a run the length of its deadline and five minutes, by its steady clock, from when it is first asked about it.

**Test** `GatewayTest.aRunGoesOnWhileTheGatewaysClockIsAheadAndAfterward`, which failed before the fix, and `aRunThatTheLedgerNeverEndsIsGivenUpAfterItsTime`.

**Cost** A bank that is cut off may hold a run's state for longer, at most for the run's whole time again.
