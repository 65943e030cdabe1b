# A follower showed a cap that was not in force

**Found by** the limits tester, a model.

**Showed as** a cap of 100 at a follower with that in its config, while 633 records left.

**Cause** A report lowered the logged policy by the member's own config, although only the leader's binds a run.

**Fix** A follower reports the logged policy, once any config has been logged.

**Test** `PolicyTest.aFollowerShowsTheCapInForceAndNotThatOfItsConfig`, which failed before the fix.

**Cost** None.
