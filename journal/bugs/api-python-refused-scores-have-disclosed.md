# `scores()` was refused after records had left

**Found by** the tester of the API, a model.

**Showed as** With room for 1,200 scores, a call for 1,500 raised `Refused`. 1,000 records had left, and their scores were dropped.

**Cause** A later batch's error passed for the whole call's.

**Fix** After the first batch an error is no `Refused`, and has the earlier `scores`. A proxy's 408 or redirect is no `Refused` either.

**Test** `test_faults.py`: `test_a_failed_batch_hands_over_the_earlier_scores`, which failed before the fix.

**Cost** A program that catches only `Refused` there must catch `AloofError`.
