# Erased values stayed in the Raft log

**Found by** the tester of disks, a model.

**How it showed.** After `compact --end-undo`, each gateway's log had a load's largest amount, and every value of a record that had been loaded alone.

**Cause.** A commit carried each feature's exact largest magnitude, so that the catalog can judge it under a schema that changes meanwhile.

**Fix.** Loads and undos send a bound. It is 2^32 times the feature's scale for all values below that, so these leave no trace. Above, it keeps three bits and is at most a quarter too large.

**What failed.** The review proposed the next power of two. That tells a lone record's exponents, and by arithmetic it would refuse the 4e29 that `LimitsDuringSchemaChangeTest` loads under a limit of 5e29.

**Tests.** `MagnitudesTest`, and `ErasedEverywhereTest`.

**What stays.** Entries of earlier releases, until the log is cut back.

**Cost.** Around a change of schema, a load or an undo can be refused for a value within a fifth of the limit of 1e30, or if a scale shrinks 1e20 times.
