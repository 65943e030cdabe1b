# A versioned upload takes no late deletion back (fixed)

**Found by** the tester of the API, a model, on real processes.

**Showed as** 100 records that a delayed deletion removed after they had been uploaded anew, with their versions.

**Cause.** The second upload passed over all its rows, and so left no trace for the deletion's etag to meet.

**Fix.** If a load after the etag has passed over rows, a write gives way unless all its ids are new. Polls of a query don't count.

**Tests:** `VersionedLoadTest.aLateWriteGivesWayToALoadThatPassedOverItsRows`, which failed before the fix.

**Cost.** Nothing tells which ids were passed over, so a write to other stored ids gets 412 too.
