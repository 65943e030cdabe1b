# The tests of stored leases passed by the luck of their seed

**Found by** a change that added pings, and so dealt the seed's timing anew.

**Showed as** all ten tests of `StoredLeasesTest` failing in their set-up, with three members that left in every run.

**Cause.** The set-up needs a first run that leases every member. Members that leave beside their nominee get a hint instead, which is
by design and lets out nothing new. That happened for 7 of 30 seeds before the change and 4 of 30 after it. Our first guess, that
they would join the lease one run later, was wrong.

**Fix.** The set-up empties the index folders and begins again, up to six times, until all are leased. The seed and the tests' own assertions are as they were.

**Test.** The same, also run with five other seeds.

**Cost.** None.
