# A version with the month first was read day first

**Found by** a tester who read the fixes, a model.

**Showed as** With `--time-column booked --version-column updated --time-format MM.dd.yyyy`, an update of 04.02.2026 lost to a row of 03.09.2026.

**Cause** The pattern read a version only if that was [the time column](chase-version-ignores-time-format.md). Any other dotted date was read day first.

**Fix** A version with the year last is read by the pattern. If that has the month first and doesn't fit, the row is bad. So are bare digits if a pattern such as `ddMMyyyy` reads all of a block's as dates.

**Other ways** Refusing each such number alone would refuse a counter whenever it passes one.

**Test** `TimesAsVersionsTest`, of which two cases failed before the fix.

**Cost** Under such a pattern, a small load of a counter that reads as a date from 1980 to 2049 is refused.
