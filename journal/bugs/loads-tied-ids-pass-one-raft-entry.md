# Many tied ids did not fit one Raft entry

**Found by** a fixer, a model, by reading. It was not shown on real processes.

**Cause** A bank logs the ids that leave it in one entry, and all that tie the cut-off are asked for at once. From 190,000 ids of 64 bytes on, that passes Raft's 12 MiB, and is refused.

**Fix** They are logged 100,000 at a time, all before any leaves.

**Test** `DisclosuresTest.manyLongIdsLeaveInEntriesThatRaftTakes`, which failed before the fix.

**Cost** None. The reply is still one message, which holds a million such ids.
