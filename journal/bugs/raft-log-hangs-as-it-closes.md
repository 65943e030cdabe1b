# A Raft log hangs as it closes

**Found by** the tester of libraries, a model, who read that Ratis 3.3.0 lacks RATIS-2719 and RATIS-2731. Nobody has seen either on processes.

**Showed as** a close that never ends, in the two tests below. A member closes its log to reopen it after damage or a full disk, and to hand over its seat. It would have stayed out of its group until a restart.

**Cause.** A closing log holds its lock while it waits for the thread that evicts its cache, which may be waiting for that lock.
And a closing server waits until all that is committed is applied. If an entry fails just then, the applying thread spins for ever. A failing state machine ends the process, so this takes an entry or a snapshot that can't be read.

**Fix.** 3.3.1 has neither fix, so `RatisRepairs` reaches the two threads through private fields. It stops the evicting one before the log closes, as the upstream fix does, and has the applying one stop without catching up.
A cache without a limit would have avoided the first, at up to 12 MB an entry. A timeout that ends the process would have covered both, and also ended members with a slow disk.

**Test.** The two cases `RatisFaultsTest.aLogCloses…` hung before. They fail too if another version of Ratis lacks those fields.

**Cost.** A clean stop leaves the last committed entries to the next start, as a kill does.
