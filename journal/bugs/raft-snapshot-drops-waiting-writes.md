# A snapshot drops the writes that wait for a slow disk

**Found by** the tester of libraries, a model, who read that Ratis 3.3.0 lacks RATIS-2902. Nobody has seen it on processes.

**Showed as** an append that was never answered, in the test below. The follower still caught up.

**Cause.** A follower whose disk stalls for long is sent a snapshot. Ratis then empties its queue of writes, and completes none of them.

**Fix.** `VoteGate` takes no snapshot while an append waits for the disk. The leader offers it again.

**Test.** `RatisFaultsTest.aSnapshotDropsNoWriteThatWaitsForTheDisk` failed before.

**Cost.** The follower first writes one batch that the snapshot then replaces.
