# A foreign table that is refilled can load in part

Open. **Found by** a model, by reading. A test has since shown it on PostgreSQL.

**Shows as** a load of one row of three with exit 0, and only the note on hidden rows. No stored record is lost, and the source completes no day without `--accept-hidden-rows`.

**Cause** A table that is truncated and filled again looks empty to a reader that waited for it, and the other server's locks don't show here. So the loader [counts the query](../known-sources.md#hidden-rows) before it reads, and again if fewer rows came. A refill that empties one of those counts too passes for a table that is that small.

**Why it stays** Any further count can meet a refill too, and refusing all foreign tables would stop feeds that are right. `--expect-rows` finds it.

**Test** `PostgresTest.alsoIfARefillHasEmptiedTheFirstCountToo`, which is expected to fail.
