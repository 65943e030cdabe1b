# A longer rerun costs the next night

**Open.** No fix has been tried, and it has no test yet.

**Found by** the access tester, a model. It was shown once.

**Showed as** an incomplete night, after the last one's snapshot and window were run with a larger `top`.

**Cause.** `Turns` takes that run for a retry, and `Nights` for no part of the night.
