# A code that pandas wrote as a float was another case

**Found by** a reviewer of 0.5.0, a model, by reading.

**Showed as** two cases for one merchant code. On a day when its column has a gap, pandas writes `5411.0` to CSV.

**Cause.** CSV has no types, and cases were grouped by their exact text.

**Fix.** Cases and the filter take a whole number with `.0` or `,0` for that number. A case is shown as its first record spells it.

Dropping the `.0` in the loader lost. It would change true texts, leave the stored records apart, and change each row's checksum, so that feeds and keyed repeats would see other rows.

**Test:** `CaseValuesTest`, of the rule that the filter and the grouping share. It replaces a test of the stored text, which had assumed the loader's fix.

**Cost.** The true texts `2.0` and `2` are one case. Exports keep each record's own text.
