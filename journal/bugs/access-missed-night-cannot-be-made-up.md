# A missed night has only the allowance when it is made up

**Open.** No fix has been tried, and it has no test yet.

**Found by** the access tester, a model. It was shown once.

**Showed as** an incomplete `run --question yesterday` after an outage, although the cap was unused. It is new in this release.

**Cause.** `Turns` keeps the default turns for runs on a night's own snapshot, also when the night used none.
