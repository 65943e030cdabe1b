# A handover drops a committed load

The disk tester, a model, stalled one gateway's disk, had a load acknowledged, and retired another gateway. When the leader was then lost
with its disk, the load was gone.

The leader and the leaving member had committed both the load and the handover. From then on the leaving member's copy counted no more, so the leader's was the only one.

The successor now starts from a copy of the leaving member's folder. [seat-transfer.md](../seat-transfer.md) has the options, our wrong guesses and the cost.
The spreading over racks takes the same path. [A move by the runbook](move-drops-a-committed-load.md) was fixed later.

`SeatTransferTest.theOtherCopiesAreLostWithTheirDisks` lost its entry without the copy, in groups of three and five.
