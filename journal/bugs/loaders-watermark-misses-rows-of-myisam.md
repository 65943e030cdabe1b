# A watermark counted rows as taken that it never read

**Found by** the loaders tester, a model.

**Showed as** 20 rows that never reached the bank, after a job deleted and inserted them again during a load
from a MyISAM or Aria table.

**Cause** The survey of keys and the query for rows are two statements, which these engines don't give one
snapshot. They were compared only for late rows, and only by count.

**Fix** `ClosedRanges` compares the count and sum of all keys that are late, close or open, and the load exits
with 1 if they differ. This needs no knowledge of the engine, so it holds for any source.

**Test** `PostgresTest.rowsThatAreCountedButNotFetchedFailTheLoad`. It failed before the fix.

**Cost** The database hashes each new row's key once more. Not timed.
