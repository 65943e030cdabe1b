# `judge_case` reported a conflict after it had saved

**Found by** the client tester, a model.

**Showed as** A case's answer was dropped, and a colleague judged one of its records before the retry. The call raised `Conflict`, "nothing was changed", while 11 of the 12 records had its verdict.

**Cause** The client raised a retry's refusal although an earlier try went unanswered. Without a key, the bank knows a repeat only while all its verdicts stand.

**Fix** After a try that may have acted, the refusal of a write without a key raises `Unavailable`, and so does a 401 or 403 of any write. A refused connection and a 429 can't have acted. The page says the same of a case.

**Test** `test_a_conflict_follows_no_try_that_may_have_saved`.

**Cost** A true conflict after a lost request or a 503 is `Unavailable` too. Its `status` is still the refusal's.
