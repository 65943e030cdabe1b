# A full PostgreSQL table was read as empty

**Found by** the loaders tester, a model.

**Showed as** a load that exited 0 with no rows and completed the day, when it started while a job rewrote,
refilled or swapped its table.

**Cause** A query takes its snapshot before it gets its locks, and those commands hide a table's rows from
older snapshots. A false condition locks no partition.

**Fix** `Session` first plans the query in a transaction of its own, which waits for the locks, and only then
takes the snapshot. After the last row it compares each table that it has locked with the snapshot's catalog,
and fails if one is new, renamed, rewritten or newly attached. That covers the gap between the two
transactions, and tables that a function locks late. `LOCK TABLE` was not used: the loader doesn't know a
query's tables, and may lack the rights to those under a view.

**Test** `PostgresTest.aTableThatIsRewrittenAsTheLoadStartsIsReadWhole`, `soIsAPartition` and
`aTableThatIsRewrittenAfterTheSnapshotFailsTheLoad`. All failed before the fix.

**Cost** A few more statements a load.
