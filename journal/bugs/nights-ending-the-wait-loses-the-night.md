# Ending the wait for feeds lost the night

**Found by** the nights tester, a model.

**Showed as** runs that were recorded as missed at once, with a false reason, when the operator ended a wait at 08:30.

**Cause** The deadline was counted from the new schedule's end of the wait, which had long passed.

**Fix** A schedule that is set while its night is due keeps that time in `waited_until`, and the deadline counts from there.

**Test** `ScheduleChangeTest.endingAWaitLeavesTheRunsAllTheirTime`. It failed before the fix.

**Cost** Ledger format 4.
