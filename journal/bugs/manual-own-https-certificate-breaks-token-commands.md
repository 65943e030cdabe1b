# The token commands failed with a bank's own HTTPS certificate (fixed)

**Found by** the tester of the manual, a model, on real processes.

**Showed as** `PKIX path building failed` from `aloof token create`, `list` and `revoke`, so a leaver's token stayed valid.

**Cause** They trusted only the folder's authorities.

**Fix** They also trust Java's trust store, and a failed handshake says so.

**Test** `ApiClientTest.aCertificateOfTheBanksOwnCountsOnceJavaTrustsItsAuthority`. It was written with the fix, and not run without it.

**Cost** As with a browser, any authority in that store can vouch for a gateway's host name.
