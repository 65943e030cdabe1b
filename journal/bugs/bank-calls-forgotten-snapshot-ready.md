# A bank called a forgotten snapshot ready

**Found by** the tester of the operator's fixes, a model.

**Showed as** `ready` in a bank's `GET /v1/snapshots` for snapshots from after the ledger's backup, which the hub calls `unavailable` and doesn't run.

**Cause** The bank keeps its own record of such a snapshot, for the positions, and only the ledger's record had the reason.

**Fix** The bank's list adds the same reason. Nothing stored changes.

**Test** `HistoryGapsTest.aBankCallsNoForgottenSnapshotReady`, which failed without the fix.
