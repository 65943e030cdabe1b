# Debezium's placeholder was stored as an attribute

**Found by** a tester, a model.

**Showed as** the attribute `__debezium_unavailable_value`, which would join all such cards into one case.

**Cause.** Debezium writes that for a large value that an update left alone. The loader took it for text.

**Fix.** It is a bad row, also as bytes, and the message names the table's setting. Storing it as empty would strip the record's value.

**Test:** `AttributesTest.soIsDebeziumsWordForAValueThatItLacks`.
