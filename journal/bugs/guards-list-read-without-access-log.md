# A list was read through another, with no entry in the access log

**Found by** the guards tester, a model.

**Showed as** An export of run 1 with `since=2` held all of run 2, and only run 1 was logged.

**Cause** `ReviewApi` recorded the list and never the one that it was compared with.

**Fix** The list compared with is logged as viewed, and as exported if the file has its dropped records.

**Test** `StaffApiTest.theListThatIsComparedWithIsLoggedToo`, which failed before the fix.

**Cost** About twice as many views in the log.
