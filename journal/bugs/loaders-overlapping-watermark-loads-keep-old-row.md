# Overlapping watermark loads left an old row in the bank

**Found by** the loaders tester, a model.

**Showed as** an update that was lost for good: a stalled load committed the old row after another had stored
the new one, and a third then stored a note that called the new one taken.

**Cause** A load committed its note without a check that the one it had read still stood.

**Fix** `Loader` passes the note that it read to `Load.require`, and the catalog commits only if that is still
the newest that stands. Otherwise nothing is stored, and the exit is 1.

**Test** `LoadingTest.aFeedWhoseWatermarkMovesUnderItStoresNothing`. It failed before the fix.

**Cost** Of two loads of a feed that overlap, the later to commit must be repeated.
