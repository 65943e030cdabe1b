# A skipped local time was moved if its cell named the zone

**Found by** the loaders tester, a model.

**Showed as:** `2026-03-29 02:30:00 Europe/Rome` was stored as 03:30 there.

**Cause:** Only times in the zone of `--time-zone` were checked for the gap.

**Fix:** All three ways to a zoned time go through `TimeText.inZone`.

**Test:** `EventTimesTest.aTimeThatMightBeMisreadIsRefused`.

**Cost:** None.
