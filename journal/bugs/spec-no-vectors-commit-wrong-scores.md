# Without vector registers, sums were doubled

**Found by** the tester of specifications, a model, with `-XX:MaxVectorSize=8`.

**How it showed.** With a code of 999999999 in a third of the records, a run committed 26 of 50 scores too high.

**Cause.** The kernels took the JVM's preferred width, whatever it was. With two lanes, the swap of lanes two apart in `Lanes.total` is the identity, so each sum was doubled, and exact searches in anchored cells dropped true neighbors. By reading, more than 16 lanes would have been wrong too, since a block's rows are the bits of an int.

**Fix.** Rather than guard that one swap, `VectorSupport.SHAPE` allows only the widths that are tested: 128, 256 and 512 bits. A JVM with narrower vectors gets blocks for four lanes and the plain kernel.

**Test.** `EveryProcessorTest` starts a JVM for each width from 64 to 512 bits, and for the three real ones also without FMA. Each compares both kernels with float64 arithmetic, and an index with brute force. It failed before the fix, though it reaches the padding's bug first. No processor with over 512 bits was at hand.

**Cost.** None on a processor with vectors.
