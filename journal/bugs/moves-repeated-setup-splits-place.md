# A repeated setup gave one site two places

**Found by** the tester of the fixes for moved sites, a model, on real processes.

**Showed as** a seat that its new holder never took, after `aloof setup site` had stopped at a typo and been repeated.

**Cause** [Our fix](ops-drill-at-former-spare-site-captures-production.md) hashed each config's own old place, so those that were written twice moved twice.

**Fix** `cluster.conf`, which is written last, holds each site's place, and the new one is worked out once from that.

**Test** `SetupTest.aMoveThatIsRepeatedAfterAFailureEndsAtOnePlace`, seen to fail.

**Cost** A field in `cluster.conf`.
