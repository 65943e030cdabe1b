# An old list displaces the newest index

**Found by** a reading of the code, by a model.

**Showed as** a run that indexes all records again, after a rerun of an old snapshot right after a restart, or after
explaining a list of the last schema. The second also drops the leases, which costs disclosures.

**Cause** An index that was read from disk stood at position 0, so every snapshot looked newer. And a change of the
schema moves no position.

**Fix** A stored index takes the position that is stored with its leases. Work outside a run never replaces a sound
index of another schema. A rerun under the last schema still does if the node has had no load since, as a node can't
tell it from the first run under a new one.

**Test** `IndexerTest.soDoesOneRightAfterARestart` and `soDoesExplainingAListOfTheLastSchemaThoughNothingWasLoadedSince`
failed before the fix.

**Cost** Each such explanation builds its own index.
