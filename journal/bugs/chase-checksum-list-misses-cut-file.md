# A list of checksums missed a cut file

**Found by** the tester who chased leads, a model.

**Showed as** A folder with `SHA256SUMS` loaded 151 of 200 rows, with 1 for 1234.5, and the day was called complete.

**Cause** `Manifest` kept only the names.

**Fix** Each file of the load that a list has a checksum for is hashed first. The checksum's length gives the algorithm, and an unknown one refuses the load.

**Test** `ManifestsTest.aChecksumShowsAFileThatWasCut`, which failed before the fix. Older cases had an MD5 of other bytes, and now have their files' own.

**Cost** Such files are read twice, the first time on one thread. Not timed. A list of BLAKE or SHA-3 sums has to be moved away.
