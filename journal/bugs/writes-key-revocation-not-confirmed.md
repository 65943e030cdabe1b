# A key's revocation was acknowledged before the ledger had it (fixed)

**Found by** a tester, a model, on real processes.

**Showed as** a revoked backup key that saved every record. With the coordinators down, `aloof revoke` and `aloof token resume --revoke` exited with 0.
The bank's folder was then put back, and its link opened the gate to both the key and the token. With the coordinators up, neither came back.

**Cause** Only the API's revocations [waited for the ledger](../tokens-after-a-restart.md#a-revocation-waits-for-the-ledger).

**Fix** Both commands wait in the same way. For keys, the leading gateway sends the bank's shared notes once more as a call, so nothing new crosses the link.

**Test** `TokenGateTest.soIsThatOfAKeyAndThatByTheAdministratorsWord`, which failed first.

**What is left** A revocation that shuts out all of a bank's gateways, such as its only one, can't be confirmed, and exited with 0 [until 0.6.0](chase-last-gateways-revocation-unconfirmed.md).
