# Reloaded values left past the cap

**Found by** the guards tester, a model.

**Showed as** 660 new records in a minute under a cap of 400 and an allowance of 20, after the same ids were loaded with other values.

**Cause** The cap and the budget counted ids, so a counted id was free whatever its values.

**Fix** A new record always takes room, and `Window` counts an id once more each time that it leaves as new.

**Test** `RunLimitsTest.aCountedRecordWithNewValuesCountsAgainAgainstTheCapAndTheBudget`, which failed before the fix.

**Cost** After a reload, a change of schema or a new member, a second run on the same day needs room for its records again.

**Afterwards** `HistoryCheckTest` failed once in three runs. It relied on having fewer ids than the default cap, while its clients keep giving those ids new values. Its banks now have a cap that it can't reach. Its rounds under a low cap are unchanged.
