# A monitor around a simulated bank crashed the tests' JVM

**Found by** the fixer of loads, a model, once.

**Showed as** a SIGSEGV in `Suppliers.memoize`'s compiled `get`, called by `UnitCheck`, with an empty lock stack.

**Cause,** inferred from that stack. The supplier holds a monitor while it asks the bank. A test's bank runs its tasks as continuations on that same thread, and one that yields takes the thread's monitors with it. Real processes use no such continuations.

**Fix.** `UnitCheck` has one thread, and keeps its sample in a plain field. There is no test, since the crash depends on the compiler.
