# An added node lost the bank's own HTTPS certificate

**Found by** the tester of the manual, a model, by reading.

**Showed as** aloof's certificate in the config of a new node, in a bank that had its own. Browsers would reject that machine once it became a gateway.

**Cause.** Setup copied the first node's settings, and then always named its own files.

**Fix.** It names them only if the first node uses its own issued ones.

**Test.** `SetupTest.anAddedNodeKeepsTheBanksOwnHttpsCertificate`, which failed first.

**Cost.** The administrator must put that host's certificate at the same path. `aloof doctor` fails until a file is there.
