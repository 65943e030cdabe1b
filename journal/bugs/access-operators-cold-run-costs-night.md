# The operator's cold run costs the night

**Open.** No fix has been tried, and it has no test yet.

**Found by** the access tester, a model. It was shown once.

**Showed as** an incomplete night under a cap that suits warm nights.

**Cause.** A cold run drops the kept index and its leases. Banks decline only members' cold runs.
