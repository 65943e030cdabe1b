# An export gave a dropped record's old score to its new values

**Found by** a tester of the API, a model.

**Showed as** A mistyped amount was listed, corrected and so dropped. Its row had the corrected amount, and as `score` that of the mistyped one. The JSON of `/review`, `/next` and `/record` had the same beside new times, attributes and own-bank scores.

**Cause** `score` was of this list in one row, and of the earlier list in another.

**Fix** A dropped record has no `score`. The earlier one is its `lastScore`, as the page has always called it. So every field is of this list's snapshot unless its name says otherwise.

**Options** The first answer was a sentence in the manual, since we had looked only at the values. Reading those from the earlier snapshot would change the row when that is retired, and mix two schemas in one file.

**Test** `LoadsPageTest.aCorrectedRecordsValuesDoNotGetItsOldScore`, which failed first.

**Cost** A program that read a dropped record's `score` must read the new field.
