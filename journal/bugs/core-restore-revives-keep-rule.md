# A restore brought back a keep rule that had been ended

**Found by** the core tester, a model.

**Showed as:** The restored bank was not behind, and its next snapshot expired 300 records for good.

**Cause:** A change of the rule moved no position, so the ledger never heard of it.

**Fix:** Ending or lengthening the rule has a position and a receipt, which the coordinators
confirm. A bank without it is behind, also if its folders were put back. `restore` says when the
backup has a rule. Suspending the rule at each restore was rejected: it misses folders that are put
back, and keeps records that must go.

**Test:** `KeepRuleTest.everyChangeOfItIsAMark`. Written with the fix, and seen to fail with
it switched off.

**Cost:** Such a change needs the link to the coordinators to exit with 0. After `accept-loss` the
old rule applies, unless it was set again.
