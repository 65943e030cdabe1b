# A replaced member stops a restored bank

**Open.** No fix has been tried.

**Found by** the copies tester, a model.

**Showed as** a bank that elected no leader again, once a member from before the restore was switched on at its old address.

**Cause.** Its heartbeat [takes the seat back](core-old-host-takes-seat-back.md). By reading, the Raft log of its earlier founding then sets a vote floor that nobody reaches. Release 0.3.0 passed one try, so this may be new.

**What may fix it.** Keep a name at its address while that is heard, and set aside a Raft folder of another founding.

**Test.** `RosterTest` has the first half, expected to fail.
