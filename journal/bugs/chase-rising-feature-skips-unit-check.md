# A rising feature skipped the check of units

**Found by** the tester who chased leads, a model.

**Showed as** A running total in cents replaced 2,500 records.

**Cause** The stored spread came from gaps between neighboring samples, which lie in the order of their ids.

**Fix** Each gap is taken to a random earlier sample.

**Test** `StoredUnitsTest.soIsOneThatRisesWithTheId`, which failed before the fix.

**Cost** None. A load with only a narrow part of such a feature's range still passes, since its spread has not moved alike.
