# A full machine stops the erasure of its partitions

**Open.** No fix has been tried.

**Found by** the feeds tester, a model.

**Showed as** expired records that stayed on machines with room.

**Cause.** Only a partition's first running holder compacts it, also when it is full.

**What may fix it.** Pass over full holders.

**Test.** None yet. 
