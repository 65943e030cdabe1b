# An old key keeps the folder's rights

**Found by** the tester of the fixes to guards and restores, a model.

**Showed as** a backup key that revoked a token. Release 0.5.0 had given it out under the name `aloof-backup`.

**Cause.** The folder's keys were told by names that earlier releases gave to anyone, and in any role.

**Fix.** The keys that a folder makes for one command are now `aloof:backup` and `aloof:revoke`, and no release has given out a name with a colon. The role must match too.

**Test.** `KeyIssuerTest.aKeyThatAnEarlierReleaseGaveOutIsNotTheFoldersOwn`. All four cases failed first.

**Later.** An auditor's key that was given out as `BANK-auditor` is the same as a trial's stored one, and still read the bank's own lists. Now no auditor's key does, and `aloof results --bank` uses the folder's client key.
`RolesTest.anAuditorsKeyHasNoMoreRightsUnderTheNameOfATrials` compares the two names on every call, and fails without this. After a restart such a key still waits with the folder's keys, and not with the given-out ones. Either wait ends only once the revocations are known.
