# A full machine stopped the erasure of its partitions

**Found by** the feeds tester, a model.

**Showed as** expired records that stayed on machines with room.

**Cause.** Only a partition's first running holder compacted it, also when it was full and could not fetch the newest pieces.

**Fix.** The answer to a heartbeat names the full machines, and the next holder compacts for them. Free space alone doesn't tell: a disk can have room by the count and none for the next piece, or fail every write.
So a node also reports that its last repair could not store a copy.

**Test.** `OneMachineFaultTest.theOthersEraseTheRowsOfAFullMachinesPartitions`.
It fails if a full holder is not passed over.

**Cost.** None.
