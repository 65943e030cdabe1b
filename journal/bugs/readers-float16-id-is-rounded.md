# A float16 id of 4097 was stored as 4096

**Found by** a tester, a model, as a lead.

**Showed as** a record under another id, with exit 0, from a Parquet file whose ids had passed through half precision.

**Cause.** The reader handed on a float16 as a float32, whose whole numbers are exact up to 2^24. A float16's are only up to 2,048.

**Fix.** Such a cell keeps its type (`Float16`), and `Ids` has one rule for all three floats.

**Test.** `ParquetTest.aFloat16IdThatMayBeRoundedIsBad`, on a file that Arrow wrote. It fails without the fix.

**Cost.** A float16 id from 2,048 on is a bad row.
