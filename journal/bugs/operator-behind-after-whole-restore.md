# A bank with a keep rule was behind after nearly every restore

**Found by** the operator tester, a model.

**Showed as** incomplete runs and a report of lost data, although the backup had every load.

**Cause.** Each snapshot's expiry took a position, which was reported like a load.

**Fix.** `Catalog.lastMark` leaves out the keep rule's own expiries, which the next snapshot would make again.

**Test.** `KeepRuleTest.itsExpiriesHaveStampsButAreNotTheLastMark`.

**Cost.** None.
