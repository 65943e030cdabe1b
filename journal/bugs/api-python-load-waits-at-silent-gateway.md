# An upload waited 32 minutes at a silent gateway

**Found by** the tester of the API, a model.

**Showed as** `load()` still waited 170 s after its gateway was paused, while two others worked.

**Cause** A load may rightly be silent for long, and nothing else showed whether the gateway lived.

**Fix** Every 10 s of an upload the client asks that gateway for `/v1/me`. After 30 s without an answer it moves on, with the same key and etag.

**Test** `test_faults.py`: `test_an_upload_waits_only_while_its_gateway_lives`, which failed before the fix.

**Other ways** TCP keep-alive misses a paused process.

**Cost** A thread and a connection for each upload.
