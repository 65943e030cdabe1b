# A second table under a used key completed the day

**Found by** the clients tester, a model.

**Showed as** exit 0 and a complete day, with no row of the second table stored.

**Cause** A query got any receipt that was stored under its key.

**Fix** As in feeds-sql-delete-under-ingest-key.md.

**Test** `LoadingTest.aQuerysKeyGivesItsFirstReceiptToThatQueryAlone`.

**Cost** A repeat must spell the address and the query as the first command did.
