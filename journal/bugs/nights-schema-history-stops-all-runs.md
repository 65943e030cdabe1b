# A long history of wide schemas stops all runs

**Open.** No fix has been tried.

**Found by** the nights tester, a model.

**Showed as** runs that wait until their deadline, for good, after about 145 changes to a schema of 1,024 features.

**Cause.** All versions are one record, which a bank must store as one Raft entry of at most 12 MiB.

**What may fix it.** Refuse the change that would pass the limit, or keep in full only the versions that a snapshot can still use.

**Test.** `SchemasTest`, expected to fail.
