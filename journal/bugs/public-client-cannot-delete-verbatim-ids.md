# The client could not delete ids such as 4711.0

**Found by** the tester of the public interfaces, a model.

**Showed as** `delete(["4711.0"])` was refused with advice that it could not follow.

**Cause** It took no options.

**Fix** It takes those of `aloof delete`. It also refuses bytes and booleans as ids: `b"ab"` meant 97 and 98.

**Test** `test_faults.py`: `test_a_deletion_takes_options_but_no_bytes_or_mask`, which failed before the fix.

**Cost** None.
