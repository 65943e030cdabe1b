# A leader that no follower can call keeps the lead

**Open.** No fix has been tried.

**Found by** the history tester, a model.

**Showed as** loads that hang, and 503 from the other gateways.

**Cause.** Its own appends are answered, so nobody stands for election.

**What may fix it.** A leader that no follower can call steps down.

**Test.** `OneMachineTest`, expected to fail.
