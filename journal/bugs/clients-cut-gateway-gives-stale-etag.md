# A cut-off gateway gives a stale etag

The tester of clients, a model, dropped what came to one gateway's peer port in a bank of three, and loaded one id through it again and again with the Python client.
From 8 to 28 s after the cut, `GET /v1/loads` gave an old etag, and the loads raised `Conflict`. Nothing was lost.

`LoadApi.list` waited only 500 ms to catch up, and then answered from the local catalog. That special case is gone: it catches up or answers 503, as the manual says.

Test: `FreshnessTest` covers the catch-up. Only the tester's script shows the route, since it needs a cut in one direction. The list of loads now waits for an election.
