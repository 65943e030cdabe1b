# A run that a restore forgets is denied

**Found by** the API's tester, a model.

**Showed as** "There is no run" for a score or a run that was under way while the ledger was restored. That is a refusal, so no client tried again.

**Cause.** The leader answered the wait for a run like a question about any number.

**Fix.** It answers such a wait with nothing, and the client, which knows that the run was started, says that it is lost and can be asked again. That is exit 1, or 503. The same holds for a snapshot.

**Test.** `RestoredLedgerTest.aRunThatTheRestoreForgetsCanBeAskedAgain`, which failed first. `CoordinatorTest` now expects an empty reply, where it expected a refusal, when a bank waits for a run that doesn't cover it.
