# A key's repeat ignored the scope of its versions

**Found by** the fixer of versioned loads, a model, by reading.

**Showed as** `"repeated": true` for the same file under another `--version-scope`, which had stored nothing in that scope.

**Cause** The load's digest had only its rows.

**Fix** It has the scope too, unless an earlier release made the receipt. A query is not run again, so its receipt names the scope.

**Test** `DryRunTest.soAreTheSameRowsInAnotherScope`, which failed before the fix, and `OtherDatabaseTest.aQueryInAnotherScopeIsNoRepeat`.

**Cost** None.
