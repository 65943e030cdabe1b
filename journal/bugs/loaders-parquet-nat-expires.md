# A Parquet time of NaT was read as the year 1677

**Found by** the loaders tester, a model.

**Showed as:** The record drew no warning, and an expiry removed it.

**Cause:** Some writers keep NumPy's own value for NaT, the least int64, in place of a null.

**Fix:** `ParquetCells` reads that value as empty, in any unit and in an INT96.

**Test:** `ParquetTest.numPysOwnValueForNoTimeNeverExpires`.

**Cost:** None.
