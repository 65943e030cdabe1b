# An upload stored its records on a revoked machine (fixed)

**Found by** the tester of the API, a model, on real processes.

**Showed as** an upload's bundle, with all ids, values and attributes, in the pieces of a machine whose key was revoked. Another machine couldn't write just then. `aloof ingest` sent it nothing.

**Cause** The upload worker is a process of its own, and made its credentials from the member's files alone. Credentials began without revocations, and each user had to remember to add them.

**Fix** `Credentials` can't be made without the notes. The member sends the worker all of them before each job, and again whenever they change.

**Test** `UploadWorkerTest.anUploadCallsNoMachineThatIsRevokedBeforeItOrMeanwhile`. It was written with the fix, and not run without it.

**Cost** One more line to the worker for each upload.

**Not chosen** Ending the worker at each change. A leaver's revocation would then fail an upload under way.
