# The simulation saw a cap passed that had held

**Found by** seed 929108 of the simulation, at release 0.3.0.

**Showed as** "bank-2 passed its cap with 117 records", under a cap of 80.

**Cause** The check was wrong. Run 7 had the turn, logged a last batch within the cap, and ended before it sent that batch. Run 8 asked the same question on the allowance, and sent two of those records, which were counted and so free. `LimitWatch` credited such records to the turn only if the later run's question was not agreed, so it took run 8 for a second turn.

**Fix** It credits them whatever the question. They still count in its check that all turns' records are within the cap.

**Test** With that line changed, the seed passes on 0.3.0. Seeds have other stories since.

**Cost** None.
