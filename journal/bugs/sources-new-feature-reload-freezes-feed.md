# The reload for a new feature freezes a feed (fixed)

**Found by** the tester of sources, a model, on real processes.

**Showed as** updates and deletions under an unchanged watermark that were never taken, once the table's export had been loaded for a new feature.

**Cause.** The record was compared only with its old stamp, and so counted as changed by hand although it was the source's very row.

**Fix.** Such a row is stamped anew (`Ruling.CAUGHT_UP`). The reload is then one of that poll's [grounds](sources-undo-removes-later-loads-rows.md), since its undo would leave a stamp that hides the row.

**Tests:** `VersionedLoadTest.aRecordThatEqualsItsSourcesRowIsNoChangeByHand`, which failed before the fix.

**Cost.** That poll must be undone before the reload. A row that changes between the export and the next poll, and keeps its watermark, still looks changed by hand.
