# An emptied hub binds an emptied bank for good

**Found by** the runbooks' tester, a model.

**Showed as** a bank that stayed `AWAY` after the ledger's restore. Both had been emptied, and the bank had loaded again in between.

**Cause.** Emptied coordinators found a new ledger, since they can't be told from new ones. The bank followed that, and never follows a second.

**Fix.** A restored ledger that still awaits the bank says so with its refusal. If the bank's history has no snapshot, the bank forgets it and keeps its records. It is then behind until `accept-loss`.

**Test.** `RestoredLedgerTest.aBankThatHasMetTheEmptiedCoordinatorsIsBehindAfterTheirRestore`, which failed first, and `CoordinatorTest.emptiedCoordinatorsMakeNoBankForgetItsLedger`.

**Weighed, and not built:** allowing it only during the hold. A bank that is away until after `--resume` would have met the same dead end.

A bank that starts over also dates its key for pseudonyms anew. A second tester found that missing by reading, and it has no test.

**Left:** see run-at-emptied-hub-locks-bank-out.md.

**Cost.** One field on the link. A second, in the hello, failed `HistoryCheckTest`'s list of what may leave a bank, and was not needed.
