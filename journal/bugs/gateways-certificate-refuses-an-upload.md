# A gateway's bad certificate refused an upload

**Found by** the tester of the API, a model, by reading.

**Showed as** a refusal from the upload's process if the gateway's own certificate was expired or unreadable. That is a 400, after which no client tries another gateway.

**Cause.** Reading the certificate and reading the upload shared one handler.

**Fix.** The first now gives 503.

**Test.** One more assertion in `UploadWorkerTest.anIdleWorkerEndsAndTheNextUploadStartsAnother`, which failed first. It has a missing file, and no expired one.

**Cost.** None.
