# One future date moved a replay

**Found by** two testers, both models.

**Showed as** a backtest that counted no frauds, with exit 0, after one record dated 2062 was loaded.

**Cause.** The replayed nights ended with the newest record's day.

**Fix.** If that is after tomorrow, the replay is refused and names `--until`. Ending today instead would be as empty for a bank whose export is older.

**Test.** `ListsTest.aRecordFromTheFutureDoesNotMoveAReplay`, which failed first.

**Cost.** None. A mistyped date that is in the past and still the newest moves the nights as before, and the output names them.
