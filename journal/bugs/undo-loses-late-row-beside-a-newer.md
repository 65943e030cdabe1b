# An undo loses a late row that a poll saw beside a newer one

Open. **Found by** a model, by reading [the fix before it](data6-undo-loses-late-row-of-same-query.md). It was shown in one process on H2, with and without `--watermark`, and not on real processes.

**Steps.** A poll takes an id at version 9000. The table gains a row of that id at version 500, and keeps the first. A second poll passes it over. The first poll's undo is accepted, though the second stands.
If the late row then leaves the table, the bank has no record of that id. If it stays and the newer one goes, the next poll takes it.

**Cause.** `Offers.newest` offers only an id's newest row. That is the same as its stamp, and so names no [grounds](loads-undo-does-not-wait-for-a-feed.md).

**A fix, not tried.** Mark the offers whose ids had lower rows, and have `VersionJudge.addGrounds` count those as lost. The poll's hash must cover the lower rows, or a second late row is no news. Polls of a table that keeps its history would then be undone newest first. It came up after the last change of code.

**Until then,** keep a source's rows until the poll after an undo.

**Test.** `OtherDatabaseTest.alsoIfTheNewerRowIsStillInTheTable` is expected to fail.
