# A PostgreSQL bit string was read as a decimal number

**Found by** the loaders tester, a model.

**Showed as** 101 for a `bit(8)` that held 5.

**Cause** `SqlColumn` passed an unknown type's text on, and that was parsed as a number.

**Fix** `bit` and `varbit` are read as binary numbers, as MySQL's `BIT` is.

**Test** `PostgresTest.aBitStringIsABinaryNumber`. It failed before the fix.

**Cost** Records that were loaded from such a column must be loaded again.
