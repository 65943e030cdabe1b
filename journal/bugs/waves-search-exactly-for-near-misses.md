# A small bank searches exactly for its near misses

**Open.** `SolverCasesTest.aLargeNodeSearchesExactlyForFewNearMisses` is expected to fail.

**Found by** that test, when the waves became the default.

**Showed as** 514 exact searches for a cold top 100 of 700,000 `gauss` records on one node, where the old rounds took under 250. Of those, 100 were for the list, 219 for near misses, and 195 for their proofs. It costs time, and no disclosure.

**Cause** In a bank of up to 16 sections, the exact search follows a probe of at most 24 cells a node. The rounds had a deeper probe between the two, and took it where it had paid.

**Not tried** Such a rung in `HomeLadder`. It would add a step to each pass at home, also on data where an exact search is cheap, so it needs the rounds' measure of what pays.
