# A run that waited for its turn named a healthy bank

**Found by** the tester of nights, a model, by reading.

**Showed as** In a group of three, the last run said that it waited for a bank that had owed only the first an answer, when that was cancelled. After a night, the provisional lists would leave such a bank out.

**Cause** A run without its turn names the banks that its group waits for. An ended run kept its last ones, so that the runs which end together at the deadline agree.

**Fix** It keeps them only if its time was up.

**Test** `CoordinatorTest.aRunThatWaitsForItsTurnNamesNoBankThatOnlyAnEndedRunWaitedFor`, which failed first.
