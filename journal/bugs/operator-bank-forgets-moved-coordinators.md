# A bank forgot where the coordinators had moved

**Found by** the operator tester, a model.

**Showed as** a bank that stayed away for good, after the ledger was restored and another coordinator moved.

**Cause.** A restored ledger founds its seating anew, in which nobody has moved. A bank dials only the moved ones besides those in its config.

**Fix.** The bank keeps dialing an address that it knew as moved, while a coordinator is there. Dialing all holders was not taken: it would go around the addresses that a bank behind NAT has chosen.

**Test.** `CoordinatorAddressesTest.aMoveOutlastsTheLedgersRestore`.

**Cost.** None.
