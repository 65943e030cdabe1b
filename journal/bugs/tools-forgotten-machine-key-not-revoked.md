# The key of a machine that the folder had forgotten could not be revoked

**Found by** the tools tester, a model.

**Showed as** A bank of four machines was restored onto three others. `revoke --superseded` left out the fourth, and
`revoke --name` said that it had no certificate. The lost machine joined with its old key and was sent records.

**Cause** New in this release: `setup site` forgets a site's machines if the hosts file lists none of them. Their
certificates stay in `config/`, but the holders were taken from `cluster.conf`.

**Fix** `KeyIssuer.formerMachines` finds the site's certificates in `config/` that no listed process has. `--name` knows
them, and `--superseded` revokes them up to the newest. It doesn't go by the clock for these, so that a stale copy of
the folder can't shut out a new machine of the same name.

**Test** `CertificatesTest.theKeysOfMachinesThatTheFolderHasForgottenAreRevoked`, and the tester's script.

**Cost** None.
