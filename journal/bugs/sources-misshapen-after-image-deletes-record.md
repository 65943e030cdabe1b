# A misshapen image from after deletes its record (fixed)

**Found by** the tester of sources, a model, on real processes.

**Showed as** "1 deleted" under `--rejects`, when an update's second row had an unquoted comma.

**Cause.** A bad row whose id or version can't be read left no trace, so the image from before looked like a changed id.

**Fix.** Such a row reaches the load as `Operation.UNREADABLE`. With one, no image from before may delete, nor a deletion that may be half of an update by Snowflake or Delta Lake. The load is refused.

**Tests:** `ChangeFileTest.anImageFromBeforeDeletesNothingWithoutOneFromAfter` and `aDeletionAndAnInsertAreAnUpdateOfSnowflakeOrDelta`, which failed before the fix.

**Cost.** A true change of id, or a true deletion of Delta's, is refused too until those rows are mended.
