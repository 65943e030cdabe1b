# A revoked token acted through a request whose body was late

**Found by** the clients tester, a model.

**Showed as** A revoked operator got a new token 80 s later, and a revoked loader's upload committed.

**Cause** `Dispatcher` checked the token when the head arrived, and the caller chose how long the body took.

**Fix** `Call` checks the token, and that this copy of the bank is open, again after every body, and `Uploads` once more after its queue. Issuing or revoking a token also names how many revocations it saw, so one in between makes it check again. An upload whose loader has started is not stopped: it may have committed, and a 401 would then be untrue.

**Test** `StaffApiTest.aTokenThatIsRevokedWhileItsBodyArrivesDoesNothing`, which failed before the fix.

**Cost** A second check in memory for each request with a body.
