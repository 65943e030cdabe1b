# A replaced member stopped a restored bank

**Found by** the copies tester, a model.

**Showed as** a bank that elected no leader again, once a member from before the restore was switched on at its old address.

**Cause.** Its heartbeat [took the seat back](core-old-host-takes-seat-back.md). It had gone over to the new founding, but kept the Raft log of the earlier one. Raft tells logs apart by term and index alone, so that log set a vote floor that nobody reached.

**Fix.** The Raft folder notes its founding. A process that goes over to another renames the folder, and is a member with an empty disk, which the vote floor covers. From the moment that it goes over, the old log answers no member.
It deletes nothing, since the majority may be the wrong copy. A process that has lost its seating's file starts from the folder's founding, so that no single old node can make it set a good log aside.

A log that never knew a founding can't be told from that of a member that missed the entry. That is a folder that this release has never opened, or one of a site without records.
It stays open. Setting all such logs aside would empty a bank whose members were put back from before the upgrade, beside one node that knows a founding.

**Test.** `OldMemberTest`, on real processes. `RaftFolderTest.alsoOneThatThisReleaseHasNeverOpened` is expected to fail. It shows the cause of what is open, and not the stopped site.

**Cost.** The file `raft/founding`, and a folder to delete by hand.
