# A missed night had only the allowance when it was made up

**Found by** the access tester, a model.

**Showed as** an incomplete `run --question yesterday` after an outage, although the cap was unused. No release had this bug.

**Cause** `Turns` kept the default turns for runs on a night's own snapshot, and a missed night has none.

**Fix** One rule: a night has one turn and one cap, whichever of its runs uses them, and they are dated by when it began. After a failed night, runs of its window on later snapshots are its runs too. Such a run waits 12 hours after the last turn, as in 0.3.0, and the next night doesn't wait for it. The first try dated a missed night by its request, and failed on real processes: that is when the coordinators came back. It is now dated no later than its deadline.

**Test** `NightsTest.aMissedNightIsMadeUpOnceAndTheNextStillHasItsCap`, the two after it, and `aNightThatAMoveHasBroughtForwardIsMadeUpWhenItsTurnHasCome`.
They fail if no later snapshot can make up for a night.

**Cost** A night that has used its turn and then failed must be repeated with its `--snapshot`. A second turn for it would be one that the next night needs.
