# A colleague's verdict was no `Conflict`

**Found by** the tester of the API, a model.

**Showed as** `judge()` raised a plain `Refused`, whose advice named a parameter that the client lacks.

**Cause** The API answers 409 there, and the client knew only 412 and 428.

**Fix** `judge()` raises `Conflict`, and names `verdict_revision`. Elsewhere 409 is a policy's refusal, and stays one.

**Test** `test_faults.py`: `test_a_colleagues_verdict_is_a_conflict`, which failed before the fix.

**Cost** None.
