# A ledger that was just restored welcomed a bank without doubting it

**Found by** `ConfirmTest.aBankInDoubtHonorsNoRevokedToken`, which failed once in the full suite.

**Showed as** 200 for a revoked token, after both sites had gone back to before the revocation.

**Cause.** A restore replaces the ledger's state, and the next leader's first write marks the banks as awaited. The leader from before took up to 50 ms to notice, and welcomed whoever dialed meanwhile. That welcome had no doubt in it, so the bank opened its `TokenGate` for good.
That run's logs are gone, so we only know that this race gives its result. We first guessed that the bank had linked to the emptied coordinators, but they refuse it.

**Fix.** A leader checks that it still leads after it has read the welcome.

**Test.** `CoordinatorTest.noBankIsWelcomedBeforeARestoredLedgerDoubtsIt`, which failed before the fix.
