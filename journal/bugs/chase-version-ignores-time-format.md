# A version ignored its column's time format

**Found by** the tester who chased leads, a model.

**Showed as** Under `MM.dd.yyyy`, one cell was 9 March as a time and 3 September as a version, so an update of April was passed over.

**Cause** `VersionCells` read every text by itself.

**Fix** If the version is the time column, the pattern reads it, still without `--time-zone`. Digits with the year first stay a number: they sort rightly, and banks have them stored so.

**Test** `TimesAsVersionsTest.theTimesFormatOrdersTheVersions`, which failed before the fix.

**Cost** Versions that were stored misread stay, so such a source needs a new `--version-scope`. A column that is only the version is still read day first.
