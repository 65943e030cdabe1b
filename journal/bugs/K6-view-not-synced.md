# A power cut could lose a view

**Found by** an earlier review, by a model, from reading.

**Showed as** Not shown on real processes. The manual admitted it.

**Cause** `AccessRecorder` wrote and renamed the file without a sync.

**Fix** `ViewSpool` writes it with `FileSync.replace`. The limit of 100,000 replaced verdicts, which was listed with this bug, stays a stated limit.

**Test** `AccessLogTest.aViewIsSyncedBeforeItsListIsSent`.

**Cost** Two syncs before a reader's first view of a list in an hour.
