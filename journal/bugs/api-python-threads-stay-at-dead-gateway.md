# Threads stayed at a dead gateway

**Found by** the tester of the API, a model.

**Showed as** Three threads shared a client of three gateways, and all failed at the paused one.

**Cause** Each rotated the shared list after the same failure.

**Fix** Each call moves on from its own place in the list.

**Test** `test_faults.py`: `test_threads_that_fail_together_all_move_on`, which failed before the fix.

**Cost** None.
