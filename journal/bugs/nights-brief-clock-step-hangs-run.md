# A brief step of a gateway's clock hung the run

**Found by** the nights tester, a model.

**Showed as** a run that waited for a bank whose clock had been 7 hours ahead for 12 seconds.

**Cause** `RunHost` took the run for overdue by its wall clock and had the solver forget it, which can't be taken back.

**Fix** A gateway gives a run the length of its deadline and five minutes, by its steady clock, from when it is first asked about it.

**Test** `GatewayTest.aRunGoesOnWhileTheGatewaysClockIsAheadAndAfterward`, which failed before the fix, and `aRunThatTheLedgerNeverEndsIsGivenUpAfterItsTime`.

**Cost** See `nights-gateway-clock-ahead-stalls-every-run`.
