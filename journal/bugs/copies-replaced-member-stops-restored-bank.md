# A replaced member stopped a restored bank

**Found by** the copies tester, a model.

**Showed as** a bank that elected no leader again, once a member from before the restore was switched on at its old address.

**Cause.** Its heartbeat [took the seat back](core-old-host-takes-seat-back.md). It had gone over to the new founding, but kept the Raft log of the earlier one. Raft tells logs apart by term and index alone, so that log set a vote floor that nobody reached.

**Fix.** The Raft folder notes its founding. A process that goes over to another renames the folder, and is a member with an empty disk, which the vote floor covers. From the moment that it goes over, the old log answers no member.
It deletes nothing, since the majority may be the wrong copy. A process that has lost its seating's file starts from the folder's founding, so that no single old node can make it set a good log aside.

A log may have no founding: that of 0.3.0, or a copy from before the site's first load. It can't be told from that of a member that missed the entry, and need not be.
Once all other members' own logs have a founding, such a log holds nothing that they need, so it is set aside before it takes part.
Going by what one node has heard would empty a bank whose members were all put back from before the upgrade. They now [found it anew](restored-site-inherits-old-founding.md).

**Test.** `OldMemberTest`, on real processes, and `RefoundingTest`.
`OldMemberTest` fails if an old log stays and answers.

**Cost.** The file `raft/founding`, and a folder to delete by hand. A member that was down during its site's first load also leaves one, and copies the log again.
