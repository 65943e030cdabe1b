# Two brief failures counted as a lasting cut

**Found by** the machine tester, a model, by reading.

**Showed as** nothing yet. A run would have had stand-ins build indexes for a sound node.

**Cause** `Cuts` kept a call's first failure for the whole run, so any other 5 s later made it [a lasting one](history-two-nodes-cut-stall-all-runs.md).

**Fix** A step that gets through clears them. An expiry by time would be a guess, since a failure takes as long as its timeout, and several calls may fail in turn.

**Test** `CutsTest`.
It fails if nothing clears them.

**Cost** None.

That code and its test have since [been deleted](../changed-tests.md#when-the-old-drivers-were-deleted).
