# A gateway's move drops a committed load

Open. The tester of [the handover's fix](disks-handover-drops-a-committed-load.md), a model, repeated its scene with `aloof machines --move`.
A follower's disk stalled for 8 s, a load was acknowledged, and the move exited with 0. The old process was stopped as the runbook says, and the leader was
lost with its disk. The load was gone, twice in two tries. A coordinator's move should behave alike.

The log goes with a seat only while the old process runs, and the runbook stops it before the new one starts.

The planned fix is that both move commands return only once every staying member has applied the handover, which `RaftStanding.seating` now tells.
Comparing logs beforehand would only narrow the window. It has no test yet.
