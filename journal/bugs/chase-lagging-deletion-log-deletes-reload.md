# A lagging log of deletions deletes a later record (fixed)

**Found by** the tester of leads, a model, on real processes.

**Showed as** "Deleted 1 records" when a poll read a copy of the log without an id's second deletion. The record had been loaded again since both.

**Cause.** A deletion whose watermark had fallen was taken without a look at the record, for the sake of a log that counts anew.

**Fix.** The two can't be told apart, so the poll is refused if the id has a record, and names `--adopt take` and `--adopt keep`. Only the first lowers the stamp. Otherwise the log's return would look like a new deletion.

**Tests:** `WatermarkCases.aLaggingLogOfDeletionsDeletesNoLaterRecord`, which failed before the fix.

**Cost.** A log that counts anew needs `--adopt take`, and its old test now expects that.
