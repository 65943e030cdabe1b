# A member with a full disk counts as one to spare

**Open.** No fix has been tried.

**Found by** the storage tester, a model.

**Showed as** `ok`, and then no election once the leader was killed.

**Cause.** It goes on appending to its preallocated segment, but a vote needs a new file. Neither the bank's health nor the coordinators' status knows that.

**What may fix it.** A process that can't write a probe file counts as no voter.

**Test.** `RosterTest`, expected to fail.
