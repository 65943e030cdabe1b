# A restore of the ledger locks out a later member

**Found by** the tester of the operator's tools, a model.

**Showed as** a member that was refused for its schema at its next link. It had joined between two changes of schema, both after the ledger's backup.

**Cause.** The second repeated `schema --set` withdrew the first, and a withdrawn version counted as no bank's founding schema.

**Fix.** A bank that holds this ledger's history may have been founded with any of its versions.

**Test.** `CoordinatorTest.aMemberLinksThoughTheSchemaItJoinedUnderWasWithdrawnAfterARestore`.

**Cost.** None.
