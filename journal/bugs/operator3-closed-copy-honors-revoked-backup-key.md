# A closed copy honors a revoked backup key

**Found by** the tester of the operator's tools, a model.

**Showed as** a whole backup, taken with a revoked key from a bank's replaced disk that had started again.

**Cause.** Given-out backup keys were let past the gate at a closed copy, so that it could be rescued. But such a copy hears of no revocation.

**Fix.** A closed copy refuses every given-out key, at its gateways and at its nodes' stores, unless it is empty and being restored. That holds also if it has never restarted.

**Test.** `OneLiveCopyTest.oldMachinesThatReturnAfterARestoreAreShutOutForGood`, which failed first. `StoreGateTest` lost its assertion about two roles, since the gate now knows none.

**Cost.** The rescue needs the bank's own folder.
