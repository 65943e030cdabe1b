# A rounded attribute passed as typed text

**Found by** the tester of the API, a model.

**Showed as** 100 cards that a spreadsheet had saved as `4.11111E+15` loaded from a DataFrame, and became one case.

**Cause** Only the cells of CSV files were tested.

**Fix** `AttributeCells` tests the bytes that it is about to store, whatever their source.

**Test** `AttributesTest.aRoundedNumberIsABadRowInAnySpellingAndSource`, which failed before the fix.

**Cost** A string for each attribute that may be a number. Not timed.
