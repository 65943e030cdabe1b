# A longer rerun cost the next night

**Found by** the access tester, a model.

**Showed as** an incomplete night, after the last one's snapshot and window were run with a larger `top`.

**Cause** `Turns` took that run for a retry, and `Nights` for no part of the night. So it drew on the cap, and counted against the next night.

**Fix** Neither looks at the top now.

**Test** `NightsTest.aLongerRerunLeavesTheNextNightItsCap`.

**Cost** None. The rerun shares its night's cap.
