# A restored ledger called a whole bank behind

**Found by** the operations tester, a model.

**Showed as** an untouched bank that was `BEHIND` until `accept-loss`.

**Cause.** The ledger's backup held the mark of a keep rule's expiry. The bank forgets those after 64 snapshots.

**Fix.** `Catalog.lastMark` leaves out the keep rule's own expiries, which the next snapshot would make again. A backup of an earlier release may still hold such a mark.

**Test.** `KeepRuleTest.itsExpiriesHaveStampsButAreNotTheLastMark`.

**Cost.** None.
