# A loader that couldn't reach the leading gateway got nothing acknowledged

**Found by** the machine tester, a model.

**Showed as** loads that were stored and then failed with "No gateway leads the bank", while status said "It is electing a leader". The bank had a leader and a link.

**Cause** Followers passed a commit on, but not its confirmation or the question of a list's order. Status took a silent leader for none.

**Fix** After 2 s without a confirmation, the loader asks each member to pass its question on. A follower names its leader to status only once that has confirmed its lead, since it would also name a dead one.
Status also names a leading coordinator that it can't reach (machine-operator-cut-from-leader.md).

**Test** `FenceTest.alsoForALoaderThatCannotReachTheLeadingGateway` failed before the fix. `ListOrderTest` and `RaftGroupStatusTest` each got a case with it. The tester's script passes.

**Cost** Such a load takes 2 s more. Status takes half a second more while a group has no leader.
