# A leader whose syncs take five seconds stops its site

**Found by** the machine tester, a model.

**Showed as** loads that failed after 221 s and runs that never began, with status `ok`.

**Cause.** A commit needs the leader's own sync and is given up after 3 to 5 s, but the [watch on the disk](history-leader-with-hung-disk-stops-everything.md) acted only at 10 s.

**Fix.** After three probes of over 2 s in a row a member calls its disk slow. A leader then steps down, but only if no other member's is
slow too, so that machines which share a busy disk hold no elections.

**Test.** `DiskWatchTest` and `OneMachineTest.aLeaderWithASlowDiskGivesWayOnlyToFasterOnes`.
They fail if no disk is called slow, and if the leader stays.

**Cost.** None. Status still calls a group survivable whose follower has such a disk.
