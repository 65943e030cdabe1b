# One gateway's fast clock expired live records

**Found by** the nights tester, a model.

**Showed as:** With a clock 20 hours ahead, `--keep 7d` expired records of 6.5 days, for good.

**Cause:** The pin expired by the wall clock of the member that submitted it.

**Fix:** The pin takes the earlier of that time and the snapshot's `requestedAt`. A bank that has
yet to hear of the snapshot pins it with the page of history that brings it.

**Test:** `KeepRuleTest.oneFastClockExpiresNothingEarly`. Written with the fix, and seen to fail
with it switched off.

**Cost:** A slow clock on either side keeps records longer.
