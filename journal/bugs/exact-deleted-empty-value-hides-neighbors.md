# A deleted row's empty value hid the row before it

**Found by** the tester of exactness, a model, on running clusters.

**How it showed.** Two banks deleted their rows with an empty value, and the schema's `missing` value was taken away. The next run committed a list in which all 100 scores were too high and one record was absent. `aloof audit` failed it.

**Cause.** Deleted rows stay in their pieces, with NaN. `Kernel.shift` padded a row to a multiple of four features by reading on into the next row and multiplying by zero, and NaN times zero is NaN. The live row then failed the encoder's test of its size. The encoder took every failure for a record that is too far out, and exact searches skip those for queries near the origin. It needed float32 pieces, no scales or transforms, and a number of features that is no multiple of four.

**Fix.**

- Both kernels write zeros into the padding.
- The encoder reads a record that fails its test again in float64. Unless it really is far away, the build throws, which fails the run.
- The index folder's format is 4, so old indexes and proofs are dropped.

The only other reader of whole chunks in the index and the solver, `Prints.find`, treats each row alone.

**Tests.** `DeadRowsTest` compares an index with brute force while dead rows hold NaN, infinities and extremes. `KernelArithmeticTest` compares both kernels with float64 arithmetic. Before the fix both failed for every number of features but 16. The older `KernelTest` compared only the twins, which shared the mistake.

**Cost.** The first night after the upgrade builds every index and has no proofs. A build reads each far record once more.
