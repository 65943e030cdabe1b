# Shifted rows were stored if they were the majority

**Found by** the readers tester, a model.

**Showed as:** Under `--rejects`, 20 rows with an unquoted decimal comma were stored with shifted
values, and the 5 sound rows were rejected.

**Cause:** A row of the header's width spoke against a wider majority only if its last cell was empty.

**Fix:** Any such row refuses the file (`CsvShape.contradiction`).

**Test:** `CsvLinesTest.aSeparatorAtTheEndOfOnlyMostRowsIsRefused`.

**Cost:** Such a file is refused even under `--rejects`.
