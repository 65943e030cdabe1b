# A backup key could revoke any token (fixed)

**Found by** the tester of the API, a model, on real processes.

**Showed as** exit 0 for `aloof token resume --revoke` with a backup job's key, also for the last auditor's and the last operator's tokens.

**Cause** The call admitted the role, which the site's own folder shares with given-out keys. Only the token gate told them apart, and only while it was shut.

**Fix** A call declares the roles in which only the site's own folder may make it, and the endpoint checks that beside the role. The gate's special case is gone.

**Test** `RolesTest.everyCallIsListedWithTheKeysThatMayMakeIt`, which also fails for a call that isn't listed. It was written with the fix, and not run without it.

**Cost** None.
