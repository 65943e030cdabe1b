# A longer rerun cost the next night

**Found by** the access tester, a model.

**Showed as** an incomplete night, after the last one's snapshot and window were run with a larger `top`.

**Cause** `Turns` took that run for a retry, and `Nights` for no part of the night. So it drew on the cap, and counted against the next night.

**Fix** Beside a schedule, such a run has the allowance, like any other question by day (`Nights.outgrows`). Our first fix made it part of its night, which [let out too much](nights-three-caps-in-13-hours.md).

**Test** `NightsTest.aLongerRerunLeavesTheNextNightItsCap`, which failed before each fix.
It fails if a longer rerun may draw on the cap.

**Cost** A longer rerun that needs more new records than the allowance ends as incomplete.
