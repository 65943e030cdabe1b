# Without FMA, a run did not end

**Found by** the tester of specifications, a model, with `-XX:UseAVX=0`.

**How it showed.** A run of 20,000 records had no list after 120 CPU seconds, where about 10 suffice.

**Cause.** Without the instruction, the JVM computes each lane's `fma` with `BigDecimal`. The choice of kernel never asked.

**Fix.** `VectorSupport.suffices` reads the JVM's `UseFMA`, and the plain kernel is used without it. `aloof doctor` says so. That kernel was written for tests, and measured all points when it was asked for a few blocks. It now measures only those.
A vector kernel that multiplies and adds would be faster, but its encoder relies on the single rounding, so the margins would need new proofs.

**Test.** `EveryProcessorTest` asserts the choice, and checks the index on the plain kernel.

**Cost.** Such a machine runs on plain loops. How much slower they are on a large bank was not measured.
