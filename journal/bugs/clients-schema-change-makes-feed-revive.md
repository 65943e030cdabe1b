# A change of schema made a feed take its newest rows again

**Found by** the clients tester, a model.

**Showed as** a deleted record back and a correction overwritten, after a feature was dropped.

**Cause** An open row's hash covered the columns that this load read, and the note didn't say which those had
been.

**Fix** The note names its columns, and the next load compares by those. If the source has lost one, it
refuses unless the rows are the same by count and sum, as after a renaming.

**Test** `WatermarkCases.otherFeaturesMakeNoRowNew`. It failed before the fix.

**Cost** A new field in the note. A dropped feature's column must stay in the source for one more load.
