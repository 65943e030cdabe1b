# `dblink` in a function completed a day

**Found by** the tester of clients, a model.

**Showed as** A function returned the 300 of 900 rows that a far role could see, and the day was called complete.

**Cause** `dblink` was sought only in the plan.

**Fix** It is also sought in the definitions of the query's functions and views.

**Test** `PostgresTest.aLinkInAFunctionMayHideRows`. Only the tester's script was seen to fail for this cause before the fix.

**Cost** Such a load needs `--accept-hidden-rows` to complete a day.
