# A list of another length lost its values in the rejects file

**Found by** the loaders tester, a model.

**Showed as:** The line had the id but no values, and would have loaded as an empty record.

**Cause:** Items were written only where they matched the features one to one.

**Fix:** Such a row goes whole into `reject_text`, as a CSV row of the wrong width does. Its id's
cell is empty, so it can't load unmended.

**Test:** `MendedRejectsTest.aListOfAnotherLengthIsKeptAsTextAndLoadsNoEmptyRecord`.

**Cost:** None.
