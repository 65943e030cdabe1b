# Pieces used up the process's mappings

**Found by** the tester of load and size, a model, with the kernel's limit scaled down to 1,400.

**How it showed.** After 70 loads with a snapshot after each, all three JVMs ended with "Native memory allocation (mmap) failed", and again after a restart.

**Cause.** Pieces are not merged across a snapshot, and each of 32 KiB or more stayed mapped until its deletion. Smaller ones stayed on the heap, also without a bound. A refused mapping counted as damage.

**Fix.** Open pieces may take half of the mappings that the process has free at its start, and a sixteenth of the heap (`ViewBudget`). Past either, or if a mapping is refused, a piece holds nothing, and each read opens its file (`FileView.OnDisk`).
Unmapping the least recently used was rejected without a trial: a run passes over all pieces, so it would miss each time, and each unmapping stops all threads.

**Test.** `PieceStoreTest.piecesPastTheBudgetAreReadWithoutAMappingOrACopy`. The case was not run at the kernel's real limit.

**Cost.** Past about 32,000 pieces on a node, each read of a further one takes four system calls. If a compaction deletes such a piece under a run, the node starts its part again at once, and not only after five minutes. Each piece still takes a few KB of heap for its header and its entry in the catalog.
