# A rerun under an old schema drops the night's leases

**Found by** the turns tester, a model.

**Showed as** a night that needs 50 of a bank's records and ended at a cap of 200. The operator had rerun a snapshot from before a change of schema, and the bank had loaded nothing since.

**Cause** `IndexStore` knew an old snapshot by its position, which a change of schema doesn't move. So the rerun's index replaced the kept one, with its leases.

**Fix** A run that is set aside gets a temporary index if the kept leases are of another schema or of later records. That holds too while their base is damaged or dropped.
Asking the node which schema is in force was rejected: it may hear of a change after the night does. So without a schedule such a rerun still replaces the index.

**Test** `LeasePropertiesTest.aRerunOfAnOldSchemaThatIsSetAsideLeavesTheLeases` failed before the fix. The tester's script passes on real processes.

**Cost** Between a change of schema and the background's next build, each run by day builds an index of its own, and its leases aren't kept.
