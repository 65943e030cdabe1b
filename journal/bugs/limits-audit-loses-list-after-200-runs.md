# An audit found no list after 200 other runs

**Found by** the limits tester, a model.

**Showed as** `aloof audit` with exit 1, which means a wrong list, after 205 declined requests.

**Cause** The command searched the newest 200 runs itself.

**Fix** The leader finds the list that was committed last, also in the archive. Without any the command exits with 2.

**Test** `CoordinatorTest.theListCommittedLastIsFoundBehindManyRuns`. It asks through the new request, so the old command's search has no test of its own.

**Cost** None.
