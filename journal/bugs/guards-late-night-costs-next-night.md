# A late night cost the next one

**Found by** the guards tester, a model.

**Showed as** a night without a turn, after a bank had been away for the first 13 hours of the night before.

**Cause** A turn was dated by its first record, and a night by its request.

**Fix** A night's turn is dated by its request. By the gateway's clock that is its last batch less the run's length, which the deadline bounds.

**Test** `AllowanceTest.aNightThatBeganToDiscloseLateLeavesTheNextItsTurn`, which failed before the fix.

**Cost** If the coordinators' clock jumps ahead, the next night's turn can come sooner by the length of the last night's run.
