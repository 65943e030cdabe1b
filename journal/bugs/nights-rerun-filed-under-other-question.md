# A rerun was filed under another question

**Found by** the nights tester, a model.

**Showed as** `run --question yesterday` giving a list of `recent`, when both had the same window.

**Cause** The request carried no name, and the ledger took the first question that fitted.

**Fix** The request names its question, and the ledger prefers that one among those that fit.

**Test** `ScheduleChangeTest.aRerunIsFiledUnderTheQuestionThatItNames`. It failed before the fix.

**Cost** Ledger format 4.
