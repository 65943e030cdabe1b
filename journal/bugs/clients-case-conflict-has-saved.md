# `judge_case` reports a conflict after it has saved

Open. The client tester, a model, dropped the answer to a case's verdict, and had a colleague judge one of its records before the client's retry.
The call raised `Conflict`, "nothing was changed", while 11 of the 12 records had its verdict.

`_http.py` raises a retry's refusal although an earlier try went unanswered. The request has no key, so `CaseApi` knows a repeat only while all its verdicts stand.

The planned fix is to raise `Unavailable` for any refusal of an unkeyed write that follows an unanswered try. It has no test yet.
