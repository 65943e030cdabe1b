# A stretched window had no turn within 24 hours of the last night

**Found by** the nights tester, a model.

**Showed as** an incomplete night, 23 hours after the last.

1. Start two banks with default policies. Each day, load 2,600 records at the first that look isolated there and each have 55 close neighbors at the second. So a night needs more than the allowance of 2,000.
2. Set `aloof schedule --at 06:00 --zone UTC --question yesterday:days=1,top=20`, and let a night commit.
3. Set it to `--at 02:00 --zone America/Sao_Paulo`, which is 05:00 UTC.
4. The next night's window has 27 hours. It spends the allowance and ends. With `--at 05:00 --zone UTC` it commits.

**Cause** `Agreed.turnsFor` charged two turns for a window of over 25 hours, so `Turns.nextNightAt` wanted 24 hours since the last night began. That assumes that a window stretches only when its night is put off. By reading, dropping `--wait-until` from a `last=24h` schedule does the same, and so does any stretch after a night that waited for feeds.

**Fix** The wait grows in proportion, so 27 hours need 13. A bank still gives 25 hours of window in 12 hours, and the cap is the same. Borrowing the second turn from the time after it was dropped, since it would give 50 hours at once.

**Test** `NightsTest.aWindowThatAChangeOfZoneHasStretchedHasATurnAfter23Hours`, which failed before the fix.

**Cost** None. The log needs one field less.
