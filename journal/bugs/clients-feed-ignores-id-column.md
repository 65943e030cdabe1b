# Two feeds that differed only in their id column shared a watermark

**Found by** the clients tester, a model.

**Showed as** missed deletions, and live records that were deleted again, with exit 0.

**Cause.** A source's identity leaves out the id column, so each feed compared its rows with the other's note.

**Fix.** The note names its id column, and a load with another is refused. Adding the column to the identity would start every existing feed anew.

**Test.** `WatermarkCases.anotherIdColumnDoesNotShareTheWatermark`, which fails without the fix.

**Cost.** Such feeds need a query each. So does a feed whose id column is renamed, or `--from-start`.
