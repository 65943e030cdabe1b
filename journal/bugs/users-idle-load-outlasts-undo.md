# A feed's load of no rows still outlasted an undo

**Found by** the tester of clients, a model.

**Showed as** an undone load's 20,000 rows that never came again, with exit 0.

**Cause.** [The first fix](clients-undo-after-empty-poll.md) stored no watermark that equalled the last. But its hashes are in the database's order, and a purge changes them.

**Fix.** Nothing is compared. In the catalog, the watermark of a load that took no row is undone with the standing one.
Storing none would forget a wider `--overlap`, or that older rows are now the newest.

**Test.** `LoadingTest.anEmptyPollDoesNotKeepAnUndoneLoadsWatermark`, whose purge fails without the fix.
The feeds of `UndoTest` and `LateCommandTest` now load a row each time, since only such loads leave a version.

**Cost.** Two new bugs: it [overwrote the standing one](conn-undo-of-empty-load-keeps-watermark.md), and [missed polls that rejected a row](conn-idle-poll-with-null-watermark-defeats-undo.md).
