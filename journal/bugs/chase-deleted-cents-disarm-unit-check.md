# Deleted cents disarmed the check of units

**Found by** the tester who chased leads, a model.

**Showed as** After 6,000 rows in cents were deleted and 2,000 in euros loaded, a day in cents loaded.

**Cause** The stored records were asked only if the load differed from the mean of all loads ever.

**Fix** The profile keeps the smallest and largest size that one load has had. The records are asked unless the new load is near both.

**Test** `StoredUnitsTest.deletedRecordsExcuseNothing`, which failed before the fix.

**Cost** After one odd load, each later one of 100 values or more has 1,000 records sampled. Loads of earlier releases count as one.
