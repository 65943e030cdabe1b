# A code that pandas wrote as a float is another case

Open. **Found by** a reviewer of 0.5.0, a model, by reading.

**Steps.** Export a column of codes to CSV on a day when it has a gap. pandas writes `5411.0`, which is then another attribute than the other days' `5411`.

**Cause.** CSV has no types, and text is stored as it is.

**No fix was built.** Dropping the `.0` would change true texts such as `2.0`, and part the stored cases from their new records. Refusing it would stop files that always spell their codes so.

**Test:** `RareSpellingsTest.aCodeThatPandasWroteAsAFloatIsTheSameAttribute`, which is expected to fail.
