# For some data, a tight group's nominees leave in every run

**Open.** No fix has been tried.

**Found by** a change that added pings, and so dealt `StoredLeasesTest`'s data anew.

**Showed as** one member of a group from each bank, which left again in every run, against promise X13. They are the same records each time, so nothing new leaves.

**Cause.** Not found. It showed for 7 of 30 sets of eight groups before that change, and 4 of 30 after it. Those members get hints, and a hinted candidate gets no lease (`Lessor.grant`).

We first guessed that they would join the lease a run later, and then that it hung on the order of replies, and made the test's set-up
try again. Both were wrong: the same members leave whatever the timing. A checker, a model, also ruled that the retries hid the bug.

**Test.** `StoredLeasesTest.everyMemberOfATightGroupIsLeased`, expected to fail. The class's other tests have their old set-up and
assertions, and now draw their groups from dice of their own, which passed under 17 timings.
