# A restored ledger made a returned bank drop its snapshots

Open in part. **Found by** the tester of the operator's tools, a model.

**Showed as** a member whose lists had no values or cases, after a restore from a backup of the time when it was removed, or after step 3 had repeated its removal and its return.

**Cause** The ledger told the bank that it had left, before the operator could admit it again, and a bank that has left releases all its snapshots.

**Fix** Until `aloof schedule --resume`, that word says that the members are unchecked, and the bank keeps its snapshots. It dials every few seconds, so one that is still out releases them afterwards. The tester also read that repeating a retention which was raised later retires snapshots, so step 3 now repeats only the last.

**Tests** `RestoredLedgerTest.aBankThatHasReturnedSinceTheBackupKeepsItsSnapshots` and `GatewayTest.aRemovedBankReleasesItsSnapshotsUnlessTheMembersAreUnchecked`. Both failed without the fix.

**Cost** A bank that is removed during that hold keeps its snapshots, and the deleted records in them, until the hold ends.

**Left** A bank that did leave, and returns, has released its forgotten snapshots, but by reading their exports say "Try again" until they are retired. `ReturnedBankTest.norIsOneThatARestoredLedgerHadForgotten` is expected to fail: the bank refuses the snapshot, and doesn't know it as lost. It makes no export.

**What it left.** The tester of this fix, a model, put the coordinators' folders back to a time when a bank was removed. No restore had held that ledger, so the bank released its snapshots. A removal now also counts as unchecked if the ledger lacks the bank's history. `RestoredLedgerTest.alsoIfTheCoordinatorsFoldersAreFromBeforeItsReturn` fails without that. Its first form passed anyway, since another bank dialled first and closed the coordinators.
