# A run ends at a cap that would have sufficed

**Found by** the guards tester, a model, and by `SolverNightsTest`, which failed now and then in CI.

**Showed as** an incomplete rerun of a committed question on its snapshot, with each cap set to what the first run had disclosed. With room to spare, reruns let out a few new records.

**Cause** Which records are offered depends on the order of replies. On one data set, cold runs sent from 149 to 192 records of a bank where 148 suffice. Most of the surplus is the last batch, which is dealt by a predicted cut-off. `Discloser` gave up at the first record that didn't fit, although the verdicts under way would have settled it.

**Fix** A bank withholds what a limit forbids, and in a rerun what is new. The coordinator's `Impasse` waits for all verdicts, has the offers searched for exactly at home, and has the earlier run's free candidates sent again. Only then does it let a new record out, or give up.

Withholding alone was not enough: a third of the runs under a cap 2% over the best cold run's still failed. Offers had overtaken higher ones of their own bank, or left before they met a verdict that would have settled them. So a batch takes at most a third of the room, and past half of the room offers wait for all verdicts. Such runs then sent 143 to 149 records where the best of nine cold runs sent 149 to 154.

Sending all of the first run's candidates at a rerun's start was rejected: with leases, most are not needed.

**Test** `SolverNightsTest.aRerunLetsOutNoNewRecordAndSoCommitsAtTheCap`. Four tests are as strict again as they first were: `SolverNightsTest.commitsUnderACapThatAColdRunJustMeets`, `ForecastTest.commitsUnderACapThatJustSuffices`, `PolicyApiTest.theCapHoldsOverRunsAndARepeatedRunIsFree` and the rerun in `SchemaChangeTest`.

**Cost** Past half of a bank's room, a run goes in rounds that wait for the slowest bank. That was not timed at full size. A rerun may send all of the first run's candidates again. Six new fields cross sites, of which one tells the coordinator that half of a bank's room is used.
