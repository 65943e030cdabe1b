# The doctor passes a bank that the coordinators refuse

**Found by** a reviewer of 0.5.0, a model, by reading.

**Showed as** `aloof doctor` with exit 0 at a bank that was removed, had another schema or ledger, or was a copy that must wait. The manual sends an `AWAY` bank to that command.

**Cause.** The coordinators refuse only after a hello, and the doctor sends none, since that could take the link from the running gateway.

**Fix.** It asks the bank's gateways what they were told (`gateway.Refusal`), and fails with that reason.

**Test.** `MembersTest.aBankLeavesInMidRunAndReturns`, which fails without the fix. A real copy that waited failed the doctor too, and passed after its take-over.

**Cost.** One more call. Before the gateways run, it still checks only the handshake.
