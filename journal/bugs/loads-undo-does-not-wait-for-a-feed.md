# An undo didn't wait for a feed's rows

**Found by** the fixer of versioned loads, a model.

**Showed as** a record with its old values. It had been deleted by hand, its row had changed under the same watermark, a poll had passed that over, and the deletion was undone. If the row left the table before the next poll, the change was lost.

**Cause.** A poll noted no [grounds](sources-undo-removes-later-loads-rows.md), because each poll passes over the same rows again, and an undo would have needed that of every poll since.

**Fix.** A poll stands only for what is new in its source (`PollGrounds`).

- Its grounds are changes by hand, expiries, and other sources' standing loads, and its own query's polls only for rows that [differ from theirs](data6-undo-loses-late-row-of-same-query.md).
- The nodes also sum a hash of the rows that have grounds, which the feed's note keeps. A poll with the last one's hash names no grounds, unless an undo came between.
- The survey's grounds count too. Its rows were not fetched, so an undo of one of them before the commit fails the poll.

| Not built | Why not |
|---|---|
| Grounds in every poll | A feed that polls each minute would leave hundreds of loads to undo first |
| Only the newest poll hinders | Earlier ones may have passed over rows that have left the table |
| Tell own stamps by their feed | A query without `--watermark` has none, like a file |
| Keep the rows that lost | That stores the values of deleted records |

**Tests:** `OtherDatabaseTest`, from `anUndoLosesNoRowThatAFeedHasPassedOverForIt` to `norIsAFileUndoneThatAPollHasLostTo`.

**Cost.** More undos go newest first, and the feed must pause for them. A poll asks the catalog once more for each hearing. For a day after another source's versioned load it searches its stamps twice. That was not timed.
