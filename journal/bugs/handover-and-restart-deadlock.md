# A successor waits for a member that nobody needs

The tester of [the handover's fix](../seat-transfer.md), a model, killed the retired gateway before its successor had the log, and restarted another. The bank stayed down with all members running. That fix had caused it.

The successor waited until the leaving member answered or all others voted, and a restarted member votes only once it has heard the successor.
We had seen that wait, and wrongly took it for unavoidable.

The successor now also goes on if any other member has applied the handover, and so holds all before it. That costs one more field in a standing.
The test is `SeatTransferTest.itIsNotAwaitedIfARestartedMemberStillHasTheLog`, which has run only with the fix.
