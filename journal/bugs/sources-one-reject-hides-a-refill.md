# One bad row hid a refill

**Found by** the tester of sources, a model.

**Showed as** A table was refilled between a poll's survey and its fetch. 40 missing rows were counted as passed over, and the day was called complete.

**Cause** The check that all wanted rows had come was skipped once any row was rejected.

**Fix** It is always made, and a wanted row that is bad counts as come. A fetch of over 8 million rows, which had no check, compares their number. No test reaches that branch.

**Test** `MariaDbTest.anOldBadRowHidesNoRowsThatGoBetweenSurveyAndFetch`, which failed before the fix.

**Cost** None.
