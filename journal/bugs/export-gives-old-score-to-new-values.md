# An export gave a dropped record's old score to its new values

**Found by** a tester of the API, a model.

**Showed as** A mistyped amount was listed, corrected and so dropped. Its row had the corrected amount, and as `score` that of the mistyped one.

**Cause** The score was of the earlier list, and the values of this one's snapshot.

**Fix** The values are read from the snapshot that was scored (`ExportedRecords`), and are absent once that is retired. The time and attributes stay the current ones, by which the filters and cases go. They are no part of a score.

**What failed** The first answer was a sentence in the manual. The second moved the score to a new field, `lastScore` (0984de32). That broke programs which read `score` as 0.5.0's API describes it: the script `guards-list-read-without-access-log` ended in a `KeyError`.

**Test** `LoadsPageTest.aCorrectedRecordsValuesDoNotGetItsOldScore`, whose asserts changed with the fix, and fail on 0984de32's.

**Cost** An export with own dropped records reads a second snapshot. In CSV it has only the features of this list's schema.
