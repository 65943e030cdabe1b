# An erased note stayed in the Raft log

**Found by** the limits tester, a model.

**Showed as** The note was in clear text in a log segment after its erasure, a compaction and a restart.

**Cause** The erasure cleared only the state. The command that saved the note stayed until enough later ones had pushed it out, which in a quiet bank is never.

**Fix** Forcing a snapshot would not do: Ratis deletes only closed segments, and must keep the last 512 entries. So after an erasure the leader appends one filler that closes the segment, and as many empty ones as it takes for the next snapshot to delete it. The number still due is replicated, so a new leader goes on. Notes that earlier releases erased go with the next erasure.

**Test** `StaffApiTest.anErasedNoteLeavesEveryGatewaysDisk` and `WebStateTest.fillersCountOnlyFromTheOneThatClosesAnErasedNotesFile`.

**Cost** 1 MiB and 1,600 small entries in the bank's log, shared by the erasures of a few seconds.
