# A short list lets out all the equal records of a longer one

**Found by** the solver's tester, a model. After `--top 9000`, a list of one place sent 3,000 equal records again, where 3 had left before. None was new, but they counted against the cap.

**Cause.** Hints are shared by all questions with as many neighbors, and a run recalls those that reach its last cut-off. Where records tie that, any number do.

**Fix.** A bank recalls at most eight equal records for each place on its lists. Any choice of hints gives the same list.
Hints for each question would have cost the first run of every new question its warm start.

**Test.** `SmallTopTest.theEqualRecordsOfALongerListDoNotAllLeaveAgain` saw all 600 leave before.

**What is left.** Different records that tie the cut-off are all recalled, up to half of the cap.
