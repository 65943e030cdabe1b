# Changing one node's host by the manual stopped the bank

**Open.** No fix has been tried.

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** a bank without a quorum, while its gateways were restarted in the order of their names.

**Cause** Until a seat has moved, members take their addresses from their configs, and talk only if those are equal.

**Fix** None yet. It works if the moved node starts first, and the manual names no order.

**Test** None yet.

**Cost** None.
