# A member with a full disk counted as one to spare

**Found by** the storage tester, a model.

**Showed as** `ok`, and then no election once the leader was killed.

**Cause.** It goes on appending to its preallocated segment, but a vote needs a new file. Neither the bank's health nor the coordinators' status knew that.

**Fix.** A bank's health counts no member to spare while one is full. Each member also tells the status whether its disk is full or fails the probe, which covers the coordinators.

**Test.** `RosterTest.aMemberWithAFullDiskIsNoMemberToSpare`, `RaftGroupStatusTest`.
Both fail if a full member counts as sound.

**Cost.** Full means under 65 MiB, so `AT RISK` comes a little before a vote would fail.
