# A key's repeat ignored the scope of its versions

**Found by** the fixer of versioned loads, a model, by reading.

**Showed as** `"repeated": true` for the same file under another `--version-scope`, which had stored nothing in that scope.

**Cause** The load's digest had only its rows.

**Fix** It has the scope too, unless an earlier release made the receipt. A query under a used key is still known by its text alone.

**Test** `DryRunTest.soAreTheSameRowsInAnotherScope`, which failed before the fix.

**Cost** None.
