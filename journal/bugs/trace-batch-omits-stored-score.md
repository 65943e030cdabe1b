# A batch omits the score of a stored record

A tester of recorded histories, a model, asked for scores while the same ids were being loaded. The answer named a snapshot that held a record, and had no score for it.

The API chose the stored ids among the newest records, and the snapshot was cut up to 5 s later. It now looks again in the snapshot that the run names, and has any late ids scored on that one (`BatchScorer`).
Sending all ids would have been simpler, but unknown ones would then spend the day's scores.
A batch whose records were all deleted meanwhile got 409, and now gets an answer without scores.

Test: `BatchScorerTest`, of the new class, so only the script was seen to fail. A batch without a snapshot costs one more lookup.
