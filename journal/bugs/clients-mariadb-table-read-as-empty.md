# A MariaDB table that is swapped or restored as a load starts is read as empty

**Found by** the clients tester, a model.

**Showed as** exit 0 with none or some of 3,000 rows, and a day called complete.

**Cause.** As [for PostgreSQL](loaders-pg-table-read-as-empty.md), which alone had been mended: the snapshot was taken before the
first query waited for the table's lock.

**Fix.** The transaction starts without a snapshot. The first query takes the locks and keeps them, and the first read takes the snapshot.

**Test.** `MariaDbTest.aTableThatIsRestoredAsTheLoadStartsIsReadWhole`.
It fails with a snapshot from the start.

**Cost.** None.
