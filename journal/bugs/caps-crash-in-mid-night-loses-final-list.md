# A crash in mid-night loses the final list

**Found by** the tester of limits, a model.

**Showed as** a final run that stopped at the allowance, with nine tenths of the night's cap unused.

**Cause.** The final runs always cut a new snapshot, and an account holds each question for one snapshot.

**Fix.** They repeat the snapshot on which a bank has drawn on the night's account, if it can still be run. The ledger's spendings tell that, where a tally may lag.

**Test.** `FinalListsTest.afterRecordsHaveLeftTheyRepeatTheNightsSnapshot` failed first.

**Cost.** Such a list lacks what was loaded after the night began, and names a feed that was late then. If a bank has lost that snapshot, the final runs still have only the allowance.
