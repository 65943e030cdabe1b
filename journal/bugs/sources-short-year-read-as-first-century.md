# A year of two digits lay in the first century

**Found by** the tester of sources, a model.

**Showed as** Under `--time-format d/M/y`, `5/12/26` was stored as 0026-12-05, and the next expiry removed it.

**Cause** `TimePattern` took any year that the pattern gave.

**Fix** A year under 1000 is a bad row unless the text has its four digits, as `0001` does.

**Test** `EventTimesTest.aYearOfTwoDigitsIsNotInTheFirstCentury`, which failed before the fix.

**Cost** Such a file needs `yy`.
