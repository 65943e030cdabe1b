# A zero date in deleted_at deletes live rows (fixed)

**Found by** the tester of sources, a model, on real processes.

**Showed as** an empty bank, with exit 0, after a poll of a MariaDB table whose live rows have `0000-00-00 00:00:00` in `deleted_at`.

**Cause.** Any value that was not empty deleted.

**Fix.** `DeletionTimes` takes a zero date for empty, and lets only a time in the years 1980 to 2049 delete, but for the end of 32-bit time. Anything else is a bad row, since 0, `false`, `infinity` and the years 1, 1900, 1970, 2079 and 9999 all mark live rows somewhere.

**Tests:** `ChangeFileTest.soAreThoseOfOtherTools`, whose new case failed before the fix, and `OperationsTest`.

**Cost.** A source that marks deletions there by something other than a time is refused.
