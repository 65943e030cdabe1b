# `revoke --name` misses a key that a fast clock issued

**Found by** the guards tester, a model.

**Showed as** A key issued with a clock 30 minutes fast still changed the policy after `revoke --name` had said
"Revoked."

**Cause** The revocation covered certificates that start before the revoking machine's time, and that one started later.

**Fix** `CertificateStarts` revokes up to the holder's newest certificate, and makes a holder's starts rise: a new one
starts after the last and after its revocations. Without that half, an older key from a fast clock would still escape,
and a new key would be born revoked. A certificate that starts in the future is revoked by its serial.

**Test** Three tests in `KeyIssuerTest`, which need the new class and so were not run on the old code. The tester's
script passes.

**Cost** A certificate may be backdated by less than a day.
