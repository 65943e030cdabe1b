# A column of mixed types raised pyarrow's error

**Found by** the tester of public reports, a model.

**Showed as** `ArrowInvalid` from `load`, for a column with numbers and text.

**Cause.** The frame was written without a handler.

**Fix.** It is `Refused`, with the column's name. Sending it as text, as for mixed times, would put a float's `1.234` beside a text's `1,5`, under one decimal mark.

**Test.** `test_a_column_that_arrow_cannot_hold_is_refused`, whose four cases failed first.

**Cost.** None.
