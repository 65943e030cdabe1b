# A clock that is put right costs the next night

**Open.** No fix has been tried, and it has no test yet.

**Found by** the access tester, a model. It was shown once.

**Showed as** an incomplete night, after one in which a gateway's clock was 14 hours ahead.

**Cause.** By the gateway's stamp the last night began 10 hours ago, and both clocks must agree that 12 have passed.
