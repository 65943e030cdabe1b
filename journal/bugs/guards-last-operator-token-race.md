# Two revocations at once left no operator

**Found by** the guards tester, a model.

**Showed as** The last two operator tokens were revoked at the same moment, and both requests got 200.

**Cause** `TokenApi` checked before it committed, and `Accounts` applied every revocation.

**Fix** The command names how many revocations its sender had seen, and does nothing with another number. The sender then checks again. The check can't move into `Accounts`, because each member has the first token from its own config. The last auditor's token is guarded in the same way.

**Test** `StaffApiTest.ofTheLastTwoOperatorsWhoRevokeThemselvesAtOnceOneStays`, which failed before the fix.

**Cost** Issuing and revoking tokens need feature level 4, so they wait until all of a bank's gateways are upgraded.
