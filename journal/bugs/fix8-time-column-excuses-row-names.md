# A time column excused R's row names

**Found by** the tester of the last fixes, a model. It came with [the fix for trailing separators](trailing-separator-taken-for-row-names.md), and was in no release.

**Showed as** exit 0 for R's file `id,x,y,opened,closed,note` with an empty note, under `--time-column closed`. The row names became ids if `closed` began with zero dates, or lacked its `--time-format`.

**Cause.** Times that fit only the unshifted reading overruled every other sign. The wrong guess was that no other column's cells would read as times.

**Fix.** The time column counts only where it raised the doubt: its own cells are the would-be ids, and the shifted rows lack a feature. Other files with both readings need `--trailing-separator`.

**Test.** `TrailingSeparatorsTest.aDateBeforeUnreadableTimesExcusesNoRowNames` failed before the fix.
