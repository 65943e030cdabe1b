# The pages guess a value's digits

Open. Found by reading, by a model. A float64 of 12345.015625 reads 12345.016.

That float64 and the float32 12345.016 are stored as the same bits, so no rule can show both as they were given. [Three rules were tried](../pages-and-intent.md#digits).
A fix needs each column's type in the pieces, and would not help stored records. Scores, exports and the API's numbers are exact.

`ValueTextsTest.aFloat64ThatFitsAFloat32KeepsItsDigits` shows it.
