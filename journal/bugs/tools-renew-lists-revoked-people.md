# A renewal listed people who were revoked

**Found by** the tools tester, a model.

**Showed as** a revoked person whose key worked again, after the administrator had reissued the keys that `aloof setup renew` listed.

**Cause.** It skipped revoked machines, but listed every key that had been given out.

**Fix.** The list leaves out those whose newest key is revoked.

**Test.** `KeyIssuerTest.aPersonWhoWasRevokedIsNotListedForRenewal`.
It fails without the filter.

**Cost.** None.
