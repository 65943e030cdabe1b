# `1.234E-4` in a rejects file was ambiguous

**Found by** the tester of clients, a model.

**Showed as** a mended file that was refused, and with `--decimal comma` loaded values 1,000 times too large.

**Cause.** An exponent could follow a thousands group. Beside it, times from a number column were not respelled, and so still needed their unit.

**Fix.** A mark right before three digits and an exponent is a decimal one, in any source. Counts are written as times in UTC.

**Test.** `MendedRejectsTest.valuesWithAnExponentNeedNoDecimalOption` and `PostgresTest.aMendedRejectsFileNeedsNoUnitForItsTimes` fail without the fix.

**Cost.** `1,234E5` among decimal points is a bad row.
