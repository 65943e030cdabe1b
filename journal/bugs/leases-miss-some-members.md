# For some data, a tight group's nominees leave in every run

**Found by** a change that added pings, and so dealt `StoredLeasesTest`'s data anew.

**Showed as** one member of a group from each bank, which left again in every run, against promise X13. They were the same records each time.
It showed for 7 of 30 sets of eight groups before that change, and 4 of 30 after it.

**Cause** A member looks lone at home if another group lies at a middle distance. It is then scored like any record, and its group is searched for afterwards, within twice its `k`-th distance.
That search takes only records whose upper bound in the index is inside the radius. In a very tight group the index's margin is larger than that, so no shard found a member.
The coordinator still took the lease for granted, and gave the record no hint.

We first guessed that they would join the lease a run later, then that it hung on the order of replies, and made the test's set-up
try again. A checker, a model, ruled that the retries hid the bug. The third guess, that a hint kept them from a lease, was wrong too: they had none.

**Fix** `CandidateLadder.groupSquare` searches at least as far as for a nominee: half the mean distance to the neighbors at home. The lease's radius still comes from the measured distances.

**Test** `StoredLeasesTest.everyMemberOfATightGroupIsLeased` failed before the fix. It now also passes with each of the seeds 2 to 31.

**Cost** For such a candidate a bank may return more distances than before, and still at most `k`.
