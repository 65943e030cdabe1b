# A sparse feature skipped the check of units

**Found by** the tester of sources, a model.

**Showed as** A fee that 4% of the rows have came in cents, and took the whole list.

**Cause** The check wanted 100 values among 1,000 sampled records. It also took a load's spread over all rows, so zeros shrank it.

**Fix** A doubted feature gets a second sample of up to 100,000 records from each node asked. If that has too few values, a note says so. A load's spread is counted for each value other than zero.

**Test** `StoredUnitsTest.aFeatureThatIsMostlyZeroIsChecked`, which failed before the fix.

**Cost** That sample, for doubted features only. Not timed.
