# A new gateway works without guidance

**Found by** the solver's tester, a model, by reading. No run has shown it.

**Cause.** `Passes` began with an empty order, which wants no offers. A pass for it takes the last of none, and fails the run.
Every survey carries guidance, so this takes a double failover: a new gateway drops a deposed coordinator's guidance, because the successor's first message, which has none, came in between.

**Fix.** There is no empty order, and no work before the first.

**Test.** `PassesTest.noWorkBeginsBeforeTheFirstGuidance` failed before.

**Cost.** None.

That code and its test have since [been deleted](../changed-tests.md#when-the-old-drivers-were-deleted).
