# A restored ledger links a revoked machine

**Found by** the tester of the fixes to guards and restores, a model.

**Showed as** a revoked machine that linked as its bank, and had a revoked key's load acknowledged. The ledger's backup was from before the bank's move and the revocation, so the true bank had to wait.

**Cause.** A bank sent its own revocations only once it was linked, since a drill with its authority must not revoke production's keys.

**Fix.** It offers them before each hello. The leader takes them from a copy that was linked before the ledger's loss and not since, and from no other that is turned away.

**Test.** `CoordinatorTest.aCopyThatWaitsBringsItsRevocationsOnlyToALedgerThatHasLostThem` and `GatewayTest.offersItsOwnRevocationsBeforeEachHello`, which failed first.

**Cost.** One more message for each dial. A clone of a bank's folders from before the loss counts as such a copy. The revoked machine can still link until the true bank has dialed.
