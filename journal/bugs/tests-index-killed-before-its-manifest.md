# A test killed a node before its index was stored

**Found by** the full tests on a loaded machine, and again by CI after a first fix.

**Showed as** `IndexedClusterTest` finding a new index after a restart, the second time beside the old one's blocks.

**Cause.** The test waited for the file of neighbors, which is written before the manifest: 24 ms before it on an idle machine. The first fix also waited for a manifest, but
one is there from the start, since a node stores the index of no records before its first load. A kill between the two files leaves that one in force, so the node rightly
builds again, and it sweeps the old blocks at the end of that turn. A real node that was killed as soon as the old wait held had the empty index's manifest, and built again.

We also suspected the catalog's new history at a restart, a compaction, and the rule for runs beside the schedule. The pieces did not change, and that cluster has no schedule.

**Fix.** The test waits until the manifest names the blocks that have the neighbors, and no other blocks are left.

**Test.** The same, with its assertions as they were. `IndexerTest.aFirstIndexOutlastsAKillOnceItsManifestNamesItsNeighbors` kills at every step of that first save:
the index survives exactly when the new wait holds, and at some step the old wait holds and it doesn't.

**Cost.** None.
