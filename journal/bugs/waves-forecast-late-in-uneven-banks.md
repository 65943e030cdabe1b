# In uneven banks the waves give a hopeless run up late

**Fixed.**

**Found by** `SolverCasesTest.endsAHopelessRunEarlyAndNamesTheFeature`, when the waves became the default.

**Showed as** 3,300 records that left four uneven banks with caps of 2,000, of which 1,500 from the smallest. The old rounds gave up after about 600. The reason was right, and no cap was reached.

**A wrong guess at the cause** The smallest bank's records score a tenth of their bounds, so they pass for members of groups, and lots thin them out. The other banks fill the waves, and their candidates raise the cut-off faster. The projection reads that in the run's favor: a cut-off of twice the present one, under which each window's triangle bounds settle a tenth of the open records. With 16 to 33 windows to go, it sees them all settled. The rounds took nine tenths from the smallest bank, and saw 41 records settled where the waves see 190 to 700.

**Tried** Counting each record that a window covers once, and not once for each candidate, mended the like tests in even banks but not this one.
Supposing that windows cover records independently would give up at once. It was not built, since it is false where each bank has one member of each of many groups, and would give up runs that fit.

**Cause** The projection takes every verdict over the cut-off for a score. But candidates under the level waited with a probe's bound, and were shown with that. It counted 550 entries on a list of 200, and so foresaw twice the cut-off.

**Fix** While any bank forecasts, no candidate waits. The test's run now ends after 1,206 records, and two other seeds' after 1,439 and 1,407.

**Cost** More exact searches, in runs that a bank doubts.
