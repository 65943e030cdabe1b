# An undo during a feed's next load left the watermark where it was

**Found by** the feeds tester, a model.

**Showed as** undone rows that no later load offered again.

**Cause** The load under way had read its note before the undo, and committed its successor unchecked.

**Fix** As in loaders-overlapping-watermark-loads-keep-old-row.md.

**Test** `LoadingTest.aFeedWhoseWatermarkMovesUnderItStoresNothing`.

**Cost** The load must be repeated.
