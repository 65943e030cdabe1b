# Removing an absent bank can leave the night only the allowance

Open. Found by the tester of nights, a model, by reading.

**Shows as** Records leave in a night, a bank goes away, and the operator removes it. The night's snapshot can't be run without that bank, and on a new one the question has only the allowance.

**Why it stays** An account holds one list of each agreed question. A second list on other members is what [shows where a bank has neighbors](../provisional-lists.md), which is why provisional lists draw on the allowance too. A bank can't tell whether the first run's candidates already gave its list away, and the operator chooses both the failure and the removal.
Records that left in the failed run are not new, so they take nothing from the allowance. If it is still too small, the auditors grant a night.

**Test** `NightsTest.aNightHasTheRestOfItsCapOnceItsAbsentBankIsRemoved`, expected to fail.
