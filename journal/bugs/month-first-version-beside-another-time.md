# A version with the month first is read day first

Open.

**Found by** a tester who read the fixes, a model.

**Showed as** Only read, not run. With `--time-column booked --version-column updated --time-format MM.dd.yyyy`, an update of 04.02.2026 would lose to a row of 03.09.2026.

**Cause** The pattern reads a version only if that is [the time column](chase-version-ignores-time-format.md). Any other dotted date is read day first.

**Fix** None yet. The plan is to make such a version a bad row if the load's pattern reads it as another time.

**Test** None yet.

**Cost** Such sources would have to export their versions in ISO 8601.
