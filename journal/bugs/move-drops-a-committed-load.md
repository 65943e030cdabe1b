# A gateway's move drops a committed load

The tester of [the handover's fix](disks-handover-drops-a-committed-load.md), a model, repeated its scene with `aloof machines --move`.
A follower's disk stalled for 8 s, a load was acknowledged, and the move exited with 0. The old process was stopped as the runbook says, and the leader was
lost with its disk. The load was gone, twice in two tries. A coordinator's move had the same steps.

The log goes with a seat only while the old process runs, and the runbook stops it before the new one starts.

Both move commands now return only once a member that knows the new seating has committed one more entry (`MovedSeat`, `RatisLog.replicate`).
The old holder can't acknowledge that, so a majority without it has the whole log.
Our first plan was to wait until every staying member had applied the handover. That is too little: the old holder may have acknowledged later entries before it applied the handover itself.

Test: `SeatTransferTest.theLeavingMemberIsNeededUntilThoseWhoStayHaveTheLog`. It tests the new call, so only the tester's script shows the commands without it.
That script held the stall until the move had exited, and now can't tell, since the move waits. A copy that ends the stall after 15 s is right.
It costs a move one commit, and a move waits while a staying member stalls.
