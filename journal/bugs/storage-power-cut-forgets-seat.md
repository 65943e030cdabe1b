# A power cut makes members forget that a seat has moved

**Found by** the storage tester, a model.

**Showed as** After a gateway was retired and the others lost power, the bank stayed down and waited for the retired
machine.

**Cause** A starting member learns the seating from its `seating` file, which a background task wrote late and never
synced.

**Fix** `Seats.learn` stores a seating durably before it shows it to anyone, so whoever says that the old holder may go
has it on disk, and gossip spreads it. A write that fails is repeated. `CommitMark` stays unsynced: an older mark is as
true, and syncing it would slow every entry.

**Test** `SeatsTest`, which needs the new constructor and so was not run on the old code. The tester's script passes.

**Cost** Two syncs on each machine when a seat moves.
