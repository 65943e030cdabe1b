# An update by Snowflake or Delta Lake deletes its record (fixed)

**Found by** the tester of specifications, a model, on real processes.

**Showed as** a refusal of every stream with an update, and across two loads a record that was gone for good at that version.

**Cause.** These tools spell an update as a deletion and an insert of one version, and a deletion counted as the later of the two.

**Fix.** `Operation.CLEAR` is a deletion that comes first in its version. Snowflake's `DELETE` is one unless `METADATA$ISUPDATE` is false. So is any deletion whose version is Delta's or Iceberg's commit.

**A wrong guess** was to go by the column of operations alone. With a row's own `updated_at` as the version, a true deletion repeats its row's version, and would have been passed over.

**Tests:** `ChangeFileTest.aDeletionAndAnInsertAreAnUpdateOfSnowflakeOrDelta`, which failed before the fix, and `theirDeletionsMayStillRepeatARowsOwnVersion`.

**Cost.** If Delta's deletion is loaded first and alone, the record is gone until the insert comes, since it can't be told from a true one. Snowflake's was [fixed later](loads-record-is-gone-between-an-updates-halves.md).
