# A new member could run a snapshot from before it joined

**Found by** the guards tester, a model.

**Showed as** a 202 for such a run, for which the others disclosed records, and whose counts and cut-off the new bank then read.

**Cause** `Ledger.start` checked the asking bank only for single scores, and the leader answered any member with any run.

**Fix** The ledger refuses the start. Every answer to a bank is filtered by `Records.covers`, as its copy of the history is. The ledger also refuses a run or a snapshot of a bank that was removed while its request was under way, whose answer the filter would leave empty.

**Test** `SettingsTest.aBankCannotRunASnapshotFromBeforeItJoined` and `CoordinatorTest.aNewMemberIsToldNothingOfEarlierRuns`. They failed before the fix.

**Cost** None.
