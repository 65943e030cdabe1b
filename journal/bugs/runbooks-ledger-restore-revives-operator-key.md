# A restored ledger honored a revoked operator's key (fixed)

**Found by** the tester of the runbooks, a model, on real processes.

**Showed as** a revoked operator who read lists and retired a snapshot, after the ledger was restored from a backup from before the revocation.

**Cause** The bank held the signed revocation all along, but sent only its own site's notes.

**Fix** A bank sends the consortium's notes after each hello, and a coordinator takes notes also from a bank that it has not admitted. So emptied coordinators have them before the restore, and a revoked backup key can't restore or rebuild either.

**Test** `GatewayTest.givesTheConsortiumsRevocationsBackWithEachHello` and `CoordinatorTest.anEmptiedLedgerTakesItsRevocationsBackFromABankThatItRefuses`. They were written with the fix, and not run without it.

**Cost** One more message for each dial, once the consortium has revoked something.

**What is left** The key works until the first bank dials, or a command comes from the consortium's own folder. Having operators' keys wait for that would stop the runbook when the banks are lost too.
For a bank's own revocations, see restored-ledger-links-revoked-machine.md.
