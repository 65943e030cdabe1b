# A drill on hosts that were given up joined production

**Found by** the tester of the fixes for moved sites, a model, on real processes.

**Showed as** a drill on two retired hosts and one new one, which took a gateway's seat.

**Cause** One new host passed for one node's move.

**Fix** A site is also at another place if the file keeps no machine whose key is in force. The manual has a machine's key revoked when it is given up.

**Test** `SetupTest.aDrillOnAHostThatWasGivenUpAndANewOneIsAtAnotherPlace`, seen to fail.

**Cost** None.
