# A part of an hour was read as minutes

**Found by** a tester, a model.

**Showed as** 12:50 for `2026-07-01T12.50Z`, which in ISO 8601 is 12:30.

**Cause.** A point may stand for the colon, as in Db2 and some locales.

**Fix.** After a `T` and without seconds it can be either, and is a bad row that names `--time-format`.

**Test:** `RareSpellingsTest.butNotAPartOfAnHourOrAMinute`.
