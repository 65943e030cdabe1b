# A late request raises a cap that was lowered

**Open.** No fix has been tried, and it has no test yet.

**Found by** the access tester, a model.

**Showed as** a cap of 50,000 after its lowering to 10 was confirmed. The raise had timed out at a paused gateway.

**Cause.** The API takes the policy's version when it reads the request. Only the command sends its own.
