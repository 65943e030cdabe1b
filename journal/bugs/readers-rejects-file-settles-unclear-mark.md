# An ambiguous number loaded from the rejects file, 1,000 times too large

**Found by** the readers tester, a model.

**Showed as:** `1,250` was rejected, and then loaded from the rejects file as 1250. With
`--decimal comma` that file was refused.

**Cause:** The row's good cell `4` was written as `4.0`, which then proved a decimal point.

**Fix:** Without `--decimal`, each cell of a rejects file is read by itself, and an unclear one is
bad. A whole number keeps its spelling if its source proved no mark.

**Test:** `MendedRejectsTest.anUnclearValueWaitsForTheDecimalOption`.

**Cost:** A `1.234` typed into a rejects file needs `--decimal point`. Without the option, such a file
takes the slower way of reading numbers, not timed.
