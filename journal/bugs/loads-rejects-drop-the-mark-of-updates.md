# The rejects file dropped METADATA$ISUPDATE

**Found by** the fixer of versioned loads, a model, by reading.

**Cause and effect** The file had only the columns that options name. A mended true deletion then counted as half of an update, and lost to the row of its own version.

**Fix** With `--op-column METADATA$ACTION`, the file has that column too.

**Test** `RejectsFileTest.snowflakesMarkOfAnUpdateIsKept`, which failed before the fix.

**Cost** None.
