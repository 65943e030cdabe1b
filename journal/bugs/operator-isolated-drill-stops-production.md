# A drill with its own ledger stopped production's runs

**Found by** the operator tester, a model.

**Showed as** production `BEHIND` a position that only the drill had.

**Cause.** The bank's backup held the addresses of coordinators that had moved, so the drill dialed them. They claimed its last load, although its history came from another copy of the ledger.

**Fix.** The leader always tells a bank its seating, and machines that have met a ledger keep that through a restore. No load is claimed from a copy with another ledger's history.
A drill whose machines met no ledger before their restore still dials the backup's coordinators, where it waits.

The script needed one more step, the takeover at the drill's own ledger. It now also checks that production sees no waiting copy.

**Test.** `CoordinatorAddressesTest.aDrillWithItsOwnLedgerDoesNotDialTheBackupsCoordinators`.

**Cost.** One more small message on each new link.
