# A feed of deletions skipped an id's second deletion

**Found by** the clients tester, a model.

**Showed as** a record that stayed, though the source had deleted it again under the same date.

**Cause** The hashes of taken rows were a set.

**Fix** They are a multiset: a row is new once its hash has come more often than before.

**Test** `WatermarkCases.aSecondDeletionOfAnIdUnderOneValueIsTaken`. It failed before the fix.

**Cost** The files' format, and a bit of memory a slot. Time is quadratic in the number of rows that share
both id and value.
