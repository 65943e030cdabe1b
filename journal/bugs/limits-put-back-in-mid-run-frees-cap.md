# A bank that was put back during a run had its cap again

**Found by** the limits tester, a model.

**Showed as** 1,173 records under a cap of 700, and a log that admitted no loss, while the first run hung.

**Cause** A run's counts reach a bank only when the run ends, and a run read the lost entries only once, at its start.

**Fix** Running runs read the lost entries again whenever the history changes. That relies on the coordinator ending a run whose bank has lost entries of it: see limits-put-back-in-mid-run-hangs.

**Test** `LostEntriesTest.aRunThatEndsWithLostEntriesCountsAgainstOneThatHasBegun`, which failed before the fix.

**Cost** A running run walks a month of the history each time that it changes.
