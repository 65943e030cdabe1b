# After a restore of the ledger, the API refuses new runs and snapshots

**Found by** the history tester, a model.

**Showed as** 400 from `counts`, `record` and the access log for every later snapshot or run.

**Cause.** The [fix for reused numbers](operator-snapshot-number-used-twice.md) gave them 13 digits, and these routes read 32 bits.

**Fix.** They read 64 bits.

**Test.** `ApiTest`, with the access log's search.
It fails with the old limit of 31 bits.

**Cost.** None.
