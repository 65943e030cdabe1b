# Ids and times decided a CSV file's decimal mark

**Found by** the loaders tester, a model.

**Showed as:** Beside the text id `123.456.700`, or the time `1767225601.5`, the value 1.250 or
1,250 was stored as 1250.

**Cause:** Proofs of the mark were taken from all wanted columns, also those that are not read by
it.

**Fix:** The features show their mark. Integer ids show their own, and the features' only where
these show none and commas don't separate the columns.

**Test:** `DecimalMarksTest.textIdsAndTimesShowNoMark`.

**Cost:** A file whose times alone showed the mark needs `--decimal`.
