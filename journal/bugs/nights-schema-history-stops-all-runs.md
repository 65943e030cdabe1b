# A long history of wide schemas stops all runs

**Found by** the nights tester, a model.

**Showed as** runs that wait until their deadline, for good, after about 145 changes to a schema of 1,024 features.

**Cause** All versions are one record, which a bank must store as one Raft entry of at most 12 MiB. The ledger set no limit.

**Fix** The ledger refuses a version that would bring all of them over 8 MiB. Withdrawing one still works, and commands of 0.3.0 replay as they did. Dropping old versions was rejected: `aloof schema --show` prints any of them.

**Test** `SchemasTest`.
It fails without the limit.

**Cost** A consortium that reaches the limit keeps its schema. One that passed 12 MiB under 0.3.0 is not mended.
