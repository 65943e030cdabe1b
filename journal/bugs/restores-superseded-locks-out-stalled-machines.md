# `revoke --superseded` locks out machines that didn't answer

**Found by** the restores tester, a model.

**Showed as** With the machines stalled for seven seconds, the command revoked the certificates that they used, and the
bank was down.

**Cause** The check for old certificates looked only at the machines that answered.

**Fix** It refuses while any machine is silent, unless that machine's present key is already revoked.

**Test** `CertificatesTest.noMachineIsLockedOutUnasked` failed before the fix. The tester's script passes.

**Cost** A machine that is down or gone must be revoked by name first.
