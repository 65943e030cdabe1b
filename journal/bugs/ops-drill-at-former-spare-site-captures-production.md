# A drill at a former spare site took production's seats

**Open.** No fix has been tried.

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** a load that was lost with a drill, on the hosts that the bank had left node by node.

**Cause** `place` is a hash of the addresses at the last whole move, and single moves keep it. So the drill gets production's number.

**Fix** None yet. The old place could be hashed in too.

**Test** `SetupTest.soIsOneOnTheSpareHostsThatTheBankHasLeft`, expected to fail.

**Cost** None.
