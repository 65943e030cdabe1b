# A deposed gateway hides its bank from a rebuild

**Found by** the simulation, as seed 7200074 of `runbooks` at 9b6bd42f.

**Showed as** a rebuild that never finished, since a running bank "has not dialed".

**Cause.** The leader kept every stranger's try open, but remembered one for each bank. A paused gateway woke, dialed in its old term, took its successor's place, and hung up. The successor's try stayed open, so it never dialed again while the operator kept asking.

**Fix.** `Strangers` remembers all open tries, and reads the furthest, in the highest term.

**Test.** `LostHubTest.aDeposedGatewayThatDialsOnceDoesNotHideItsSuccessor`, which failed first.

**A wrong guess** was a take-over whose new copy still waited. The trace showed that the bank had stopped dialing the leader.

**Cost.** None.
