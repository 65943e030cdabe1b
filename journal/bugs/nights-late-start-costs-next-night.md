# A night that began over 12 hours late cost the next

**Found by** the nights tester, a model.

**Showed as** an incomplete night at its usual time, with no turn until 04:00.

1. Start two banks with default policies. Each day, load 2,600 records at the first that look isolated there and each have 55 close neighbors at the second. So a night needs more than the allowance of 2,000.
2. Set `aloof schedule --at 02:00 --zone UTC --deadline 14h --question yesterday:days=1,top=20`.
3. Keep all processes down from before 02:00 until 17:00, and then run `aloof run --question yesterday`, which commits.
4. The next night spends the allowance and ends. With `--deadline 6h` it commits.

**Cause** `Clocks.began` dated a night by the earlier of its request and its deadline, not by when it was due. The missed night so began at 16:00. Its make-up holds the turn (`Turns.nextNightAt`) and counts against the next night (`Nights.countedAgainst`). By reading, the same follows if the wait for feeds and the deadline add up to over 12 hours, or a night starts over 12 hours late.

**Fix** A night's turn is dated by when it was due, which every release has put in the run's key (`Nightly.due`). The cap still goes by when each run began, so the late night and the next [share one](nights-late-make-up-shares-the-cap.md), and no more leaves.

**Test** `NightsTest.alsoUnderALongDeadline` and `alsoAfterANightThatBeganInTheEvening`. Both failed before the fix.

**Cost** None.

The tester's steps now get past the allowance and end at the shared cap, since twice 2,600 is over 5,000.
