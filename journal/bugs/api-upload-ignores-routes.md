# An upload ignored the config's routes (fixed)

**Found by** the tester of the API, a model, on real processes.

**Showed as** 503 for every upload at a healthy bank whose machines reach each other only through relays.

**Cause** The upload worker used a short constructor of `GrpcNetwork` that left the routes out.

**Fix** That constructor is gone, and each job carries the routes.

**Test** `UploadWorkerTest.anUploadTakesTheMembersRoutes`. It was written with the fix, and not run without it.

**Cost** None.
