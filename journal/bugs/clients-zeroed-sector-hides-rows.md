# A zeroed sector could hide CSV rows

**Found by** the clients tester, a model, as a lead.

**Showed as:** A run of NUL bytes that began and ended in an ignored column loaded with exit 0.

**Cause:** The rows on both sides of it made one row of the right width.

**Fix:** 256 NULs in a row, a sector of UTF-16, or two at the very end refuse the file. Shorter runs
load, since exports pad fields with them.

**Test:** `CsvLinesTest.aZeroedSectorHidesNoRows`, which failed before.

**Cost:** One more search through each chunk, not timed. A field padded with 256 NULs refuses its
file.
