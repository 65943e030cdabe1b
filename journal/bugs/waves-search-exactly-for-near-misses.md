# A small bank searches exactly for its near misses

**Fixed.**

**Found by** `SolverCasesTest.aLargeNodeSearchesExactlyForFewNearMisses`, when the waves became the default.

**Showed as** 514 exact searches for a cold top 100 of 700,000 `gauss` records on one node, where the old rounds took under 250. Of those, 100 were for the list, 219 for near misses, and 195 for their proofs. It costs time, and no disclosure.

**Cause** In a bank of up to 16 sections, the exact search follows a probe of at most 24 cells a node. The rounds had a deeper probe between the two, and took it where it had paid.

**Fix** On a node with at least four times the cells that it looks at, a full list's records get a probe of six times the cells in place of the search. Only the doubtful ones are then searched for, as a day's are. The test now counts 174. [Where probes are loose](../fewer-waves.md#probes-are-loose-on-large-nodes), the search stays.

**Cost** A record that the deep probe settles has no proof, and is probed for again each night: 127 on that test's second run, against 195 proofs before.
