# A local INT96 time in a struct was read as UTC

**Found by** the clients tester, a model.

**Showed as:** `--time-column card.at --time-zone Europe/Berlin` gave 12:00Z for 10:00Z.

**Cause:** The dotted name was looked for among Arrow's top-level fields only.

**Fix:** The search follows the path into structs.

**Test:** `ParquetTest.anInt96InAStructIsReadAsOneOutside`, which failed before.

**Cost:** None.
