# The expiry of a replaced row refuses an upload (fixed)

**Found by** the tester of recorded histories, a model, on real processes.

**Showed as** 412 after an expiry that had removed nothing.

**Cause.** `Rivals` counted every stored row of the id that the expiry covered.

**Fix.** Only an id's newest row counts.

**Tests:** `RivalsTest.anExpiryDoesNotCountForARowThatWasReplacedBefore`, which failed before the fix.

**Cost.** None.
