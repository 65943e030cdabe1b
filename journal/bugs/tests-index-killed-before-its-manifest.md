# A test killed a node before its index was stored

**Found by** the full tests on a loaded machine.

**Showed as** `IndexedClusterTest` finding a new index after a restart.

**Cause.** By reading: the test waited for the file of neighbors, which is written before the manifest. We first suspected the catalog's new history at a restart.

**Fix.** It also waits for the manifest.

**Test.** The same, with its assertions as they were.

**Cost.** None.
