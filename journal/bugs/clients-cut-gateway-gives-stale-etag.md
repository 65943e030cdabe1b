# A cut-off gateway gives a stale etag

Open.

**Found by** the tester of clients, a model.

**Showed as** In a bank of three, drop what comes to one gateway's peer port, and load one id through it again and again with the Python client. From 8 to 28 s after the cut, `GET /v1/loads` gives an old etag, and the loads raise `Conflict`. Nothing is lost.

**Cause** `LoadApi.list` waits only 500 ms to catch up, and then answers from the local catalog.

**Fix** None yet. The plan is to call `Freshness.current` there, and delete `currentIfQuick`. That was not run.

**Test** None. It needs a cut in one direction.

**Cost** The list of loads would wait for an election, and tests that read an etag beside a paused gateway would have to allow for 503.
