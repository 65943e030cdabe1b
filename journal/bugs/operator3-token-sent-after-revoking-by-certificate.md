# A token goes to a machine that was revoked by its certificate

Open in part. **Found by** the tester of the operator's tools, a model.

**Showed as** an operator's token that reached a mock with the revoked machine's HTTPS key, whose answer was believed.

**Cause.** `--certificate` revoked one serial number, and a machine has two certificates.

**Fix.** The revocation of a machine's certificate also names a time, and covers its HTTPS certificates from before that. The time is the start of its newest certificate, or now if that is the revoked one.

**Test.** `KeyIssuerTest.aMachinesHttpsCertificateIsRevokedWithItsOther`, with a renewal before and after. Both failed first.

**Left.** Revocations that an earlier release made have no such time. The changelog says to make them again. `KeyIssuerTest.alsoByARevocationOfAnEarlierRelease` is expected to fail.
