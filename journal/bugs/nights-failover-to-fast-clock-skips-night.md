# A leader with a fast clock skipped the night

Open for a coordinator that is alone.

**Found by** the nights tester, a model.

**Showed as** both runs of 02:00 recorded as missed at 23:30, when a coordinator whose clock was 9 hours ahead was elected.

**Cause** The schedule, deadlines and retention went by the leader's own wall clock.

**Fix** They go by `GroupClock`, the median of the coordinators' clocks. Each coordinator asks the others twice a second, and lets the last reading of one that is down run on. With only two readings it takes the earlier. A single coordinator still has only its own clock.

**Test** `CoordinatorTest.aLeaderWhoseClockIsAheadOfTheOthersNeitherBeginsTheNightNorEndsARun`. It failed before the fix. `norDoesOneThatIsAlone` is expected to fail.

**Cost** Twelve small calls a second among three coordinators. A leader that has heard only from one whose clock is slow begins the night late.
