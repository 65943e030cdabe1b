# Loads never ended after a restore of a bank with retired machines

**Found by** the script of [the returning node](restores-K23-returning-node-empties-restored-bank.md), run by the fixer of the live copy, a model.

**Showed as** an `ingest` that hung. No release had this bug: it came with the fix of [retiring during a load](ops-retire-ignores-load-under-way.md).

**Cause.** A commit is checked again if a machine was retired after its layout's epoch. A restore took that epoch from the backup and the layout from the emptied bank, whose epoch was lower.

**Fix.** A restore forgets the backup's retirements with its layout.

**Test.** `CatalogRestoreTest`.

**Cost.** None.
