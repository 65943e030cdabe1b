# A night that is moved close to the last has no turn

Open for a bank without the spare night, where it shares the last cap. [No safe fix exists](nights-late-make-up-shares-the-cap.md). `NightsTest.alsoWithoutTheSpareNight` stands for both. The rest is as of 0.4.0.

**Found by** reading the rule of turns.

**Showed as** a night with only the allowance, if it begins within 12 hours of the last.

**Cause** A bank gives the schedule's cap at most once in 12 hours.

**Fix** None. The operator sets the schedule, so a turn for each move would let it draw a cap as often as it likes. The night can be made up once the 12 hours have passed.

**Test** `NightsTest.aNightThatIsMovedCloseToTheLastHasItsCap`, expected to fail.

**Cost** None.
