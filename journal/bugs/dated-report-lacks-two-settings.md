# The dated report lacked two settings of a question

**Found by** the tester of the manual, a model, by reading.

**Showed as** rows that looked alike for questions that differed in `per-bank` or `neighbors-before`.

**Cause.** The report's columns were never extended with them.

**Fix.** It has both, also for earlier runs. They come before `cursor`, which scripts may take from the end of the last row.

**Test.** `ListsTest.theDatedReportHasAllOfAQuestion`, which failed first.

**Cost.** A program that reads the cursor by its column's number must change.
