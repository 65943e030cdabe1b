# A page of vouchers has no bound in bytes

**Found by** a model that wrote the test which the checker of 0.5.0's changed tests had missed. No run has shown it.

**Cause.** A page ended after 131,072 proofs. Each may have a different radius for each neighbor, so with 1,000 neighbors some 7,000 such proofs would pass the largest message. Proofs that the solver makes have few rings, so this may be out of reach.

**Fix.** A page also ends after two million radii, twice what a full page of proofs with eight rings has.

**Test.** `WitnessCountsTest` failed before.

**Cost.** None.
