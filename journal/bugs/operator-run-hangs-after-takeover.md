# A run hangs when a restored copy takes over in mid-run

**Found by** the operator tester, a model.

**Showed as** The run waited out its deadline with every bank linked, while the gateway logged that its disclosure log
was behind.

**Cause** A token is a place in the run's part of the disclosure log. The restored log lacked those places, which was
taken for a lagging member and retried for ever.

**Fix** `RunTokens.atLeast` has the member catch up. If entries are still missing they are lost, and the bank ends the
run as `incomplete` with that reason. A new attempt within the run was rejected: it would log other records in the lost
ones' places, and so hide the loss from the limits and the auditors.

**Test** `RunEndTest.aBankThatHasLostPartOfTheRunsLogEndsItAndSaysSo` failed before the fix. The tester's script passes.

**Cost** That run gives no list, and must be started again.
