# A drill at a former spare site took production's seats

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** a load that was lost with a drill, on the hosts that the bank had left node by node.

**Cause** `place` is a hash of the addresses at the last whole move, and single moves keep it. So the drill gets production's number.

**Fix** The old place is hashed in too. A random number would differ between two copies of a folder that are set up for the same hosts.

**Test** `SetupTest.soIsOneOnTheSpareHostsThatTheBankHasLeft`, seen to fail.

**Cost** None.
