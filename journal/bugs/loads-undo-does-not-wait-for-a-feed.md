# An undo doesn't wait for a feed's rows

Open. **Found by** the fixer of versioned loads, a model.

**Steps.** Delete a record by hand, change its row under the same watermark, poll, and undo the deletion. The record has its old values until the next poll, and for good if the row has left the table by then.

**Cause.** A poll notes no [grounds](sources-undo-removes-later-loads-rows.md).

| Weighed | Why not |
|---|---|
| Note them, as a file's load does | Each poll passes over the same rows again. An undo would first need that of every poll since, while the feed keeps polling |
| Let only the newest poll hinder the undo | Undoing it makes the one before it the newest |
| Keep the rows that lost | That stores the values of deleted records |

Neither was built.

**Test:** `OtherDatabaseTest.anUndoLosesNoRowThatAFeedHasPassedOverForIt`, which is expected to fail.
