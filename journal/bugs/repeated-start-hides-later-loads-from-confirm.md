# `aloof confirm` refused a receipt from before the restart

**Found by** the simulation, in seed 45005751 with `runbooks`: 1 of about 2,700. It was not shown on real processes.

**Showed as** "That load was stored after the gateways' restart", for a load from a minute before it. Nothing was lost, but only an older receipt or `accept-loss` could end the doubt.

**Cause** A member's first command gives the catalog a new life. One was applied again after another member's, so its life came back, and had two ends. `PastLives` took the first.

**Fix** It takes the last. A put-back stops all members, so no repeat from before it can follow a load from after it.

**Wrong guess** That the simulated administrator had picked too new a receipt.

**Test** `PastLivesTest.aLifeThatARepeatedCommandBringsBackEndsWithItsLastLoad` failed before. The seed passes with the fix alone.

A model that did not write the fix finds that sound. It does not cover machines that go back with their memory, as the lives never did.

**Cost** None.
