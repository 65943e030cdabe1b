# A replaced member stops a restored bank

**Open** in part. The seat no longer goes back while the new host is heard, so its script passes.

**Found by** the copies tester, a model.

**Showed as** a bank that elected no leader again, once a member from before the restore was switched on at its old address.

**Cause.** Its heartbeat [takes the seat back](core-old-host-takes-seat-back.md). By reading, the Raft log of its earlier founding then sets a vote floor that nobody reaches. Release 0.3.0 passed one try, so this may be new.

**What may fix it.** Set aside a Raft folder of another founding.

**Test.** `RosterTest` has the first half. The second has none yet.
