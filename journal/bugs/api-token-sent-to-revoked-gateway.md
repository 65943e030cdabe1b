# The token commands trusted a revoked gateway (fixed)

**Found by** the tester of the API, a model, on real processes.

**Showed as** the operator's token at a mock that had a revoked machine's HTTPS key. `aloof token revoke` believed its answer, and the token stayed valid.

**Cause** `ApiClient` trusted the folder's authorities, without any revocation. A given-out key's folder had the same gap in all its calls: it began without revocations, and heard them while its first calls were under way.

**Fix** `ApiClient` needs a `Trust`, and refuses revoked certificates and retired authorities in the handshake. The bank's own folder also passes over revoked gateways by name. A key's folder is made with the revocations, keeps those that it hears, and waits for a majority's before its first call.

**Test** `ApiClientTest` and `KeyIssuerTest.aKeysFolderCallsNoMemberThatWasRevokedBeforeOrAfterItsMaking`. They were written with the fix, and not run without it.

**Cost** A command with a given-out key waits one more round trip, and up to 10 seconds if most members are paused.

**What is left** Browsers, `curl` and the Python client learn of no revocation. Nor can a key's folder tell that a certificate of another authority belongs to a revoked machine.
