# A run hangs when a bank's folder is put back in mid-run

**Found by** the limits tester, a model.

**Showed as** The run stayed in its round until the deadline, and then blamed a bank that was "still working".

**Cause** That of [the takeover's hang](operator-run-hangs-after-takeover.md). If the coordinators restarted too, the
run began again on the shortened log, and the loss went unnoticed.

**Fix** The same. Also, each survey tells the bank how many records it is known to have logged, so a new coordinator
ends the run before anything more leaves. That count is saved once a round, so it can lack the last batches.

**Test** The takeover's test, and `RunEndTest.aNewCoordinatorLetsNothingLeaveABankThatHasLostPartOfTheRunsLog`, which
was not run on the old code. The tester's script passes.

**Cost** That run gives no list. `Survey` has a new field.
