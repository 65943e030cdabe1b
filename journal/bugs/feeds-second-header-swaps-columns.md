# Rows under a second header were read by the first

**Found by** the feeds tester, a model.

**Showed as:** Under `--rejects`, `id,y,x,…` below `id,x,y,…` became a bad row, and x and y were
swapped from there on.

**Cause:** A second header was known only by its first two cells and by most of all names, those of
ignored columns included.

**Fix:** A line without a number for its id or any feature is a header if it has two expected names
anywhere, or the id's name (`CsvColumns.isHeader`).

**Test:** `CsvLinesTest.aSecondHeaderIsKnownByTheWantedNames`.

**Cost:** Deletions of text ids that begin with a letter look at every cell, not timed.
