# A poll that rejected a row outlasted an undo

**Found by** the tester of connectors, a model.

**Showed as** an undone load's rows that never came again, with exit 0, from a table with one row whose watermark is null.

**Cause.** A load's watermark [went with the one before it](users-idle-load-outlasts-undo.md) only if it had neither taken nor rejected a row. A row without a watermark is rejected by every load.

**Fix.** Only rows that were taken count.

**Test.** `LateCommandTest.alsoIfThePollRejectedARow`, which fails without the fix.

**Cost.** After the undo, the rows that such a load rejected are rejected again.
