# A poll forgot the decimal mark

**Found by** the tester of sources, a model.

**Showed as** A text column had `12,50`, so the first load read `1.234` as 1234. A poll read the same text as 1.234.

**Cause** The poll fetched only the new rows, and went by another column's point.

**Fix** If other rows may decide a mark, a poll that wants any row reads them all, as a first load does.

**Test** `ServerCases.aPollKnowsTheDecimalMarkThatOlderRowsProve`, which failed before the fix.

**Other ways** The review proposed sharing the survey's marks, but under `--changes versioned` a survey reads no features.

**Cost** A second whole read of such a table. `--decimal` or a cast spares it.
