# An undo during a versioned load drops its rows (fixed)

**Found by** the tester of recorded histories, a model, on real processes.

**Showed as** an upload that committed after an undo, and passed over ten rows for the versions that the undo had taken back.

**Cause.** Only the rows that a load took were checked against changes since their ruling.

**Fix.** A load that passed rows over commits only at a position up to which it has looked for undos of its [grounds](sources-undo-removes-later-loads-rows.md). If there is one, the bank rules again. That holds also if it took nothing.

**Tests:** `VersionedLoadTest.rowsThatLostToALoadAreTakenIfThatIsUndoneBeforeTheCommit`, which failed before the fix.

**Cost.** Another call to the catalog when such a load is overtaken.
