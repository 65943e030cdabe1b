# A node's store served a revoked key after a put-back (fixed)

**Found by** the tester of open leads, a model, on real processes.

**Showed as** whole pieces for a paused backup whose key was revoked, while the gateway refused all tokens and keys.

**Cause** Nodes left given-out keys to the token gate, which guards only a gateway's calls. A command that has the catalog needs no gateway.

**Fix** `StoreGate`: before such a key reads anything, the node asks a gateway whether it admits the role, and takes its revocations. The answer holds for 5 seconds. Storing pieces needs none, so a restore still works without a link.

**Test** `StoreGateTest`, on the new class alone.

**Cost** One call to each gateway every 5 seconds from a node that such a key reads.
