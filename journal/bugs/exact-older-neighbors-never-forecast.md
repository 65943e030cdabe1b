# A hopeless run with older neighbors is never forecast

**Found by** the tester of exactness, a model.

**Showed as** every bank's whole cap leaving for no list, where the same question without `neighbors-before` gave up after a fifth of it.

**Cause.** The forecast took "no neighbor" for "the bank's own", and under `neighbors-before` no candidate is a neighbor. If the window also held older records, it saw no verdicts at all.

**Fix.** It asks whose a candidate is. The gateway's list of verdicts also keeps those that bound no other record, and gives no bound from them. `isNeighbor` and the regions, on which exactness rests, are as they were.

**Test.** `ForecastTest.alsoWhenOnlyOlderRecordsAreNeighbors` failed first for both kinds of window.

**Cost.** A gateway keeps a window of candidates for the second kind too.
