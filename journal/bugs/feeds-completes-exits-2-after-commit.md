# A load exited with 2 after its commit

**Found by** the feeds tester, a model.

**Showed as** exit 2, which means that nothing is stored, when a gateway with a slow clock refused the day of
`--completes`.

**Cause** The gateway's refusal was passed on as it came.

**Fix** After the commit, a refusal is exit 1, and says that the load stands.

**Test** `LoadCommandTest`.

**Cost** None.
