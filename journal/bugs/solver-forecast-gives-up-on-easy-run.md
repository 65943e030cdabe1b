# The forecast gives up a run that needs a fifth of the cap

**Found by** the solver tester, a model.

**Showed as** With many visitors and many tight groups, the default run always ended with "its disclosure cap can't
settle them".

**Cause** Lone records go first, so the forecast had seen no verdict settle a group, and counted one disclosure for each
open record.

**Fix** A sampled record in a tight group counts as its share of one disclosure, among its bank's members and the
sending banks.

**Test** `ForecastTest.countsOneDisclosureForATightGroup` failed before the fix. The tests of giving up early pass
unchanged. The tester's script passes.

**Cost** A hopeless run on tight groups may disclose more before it ends, within its cap.
