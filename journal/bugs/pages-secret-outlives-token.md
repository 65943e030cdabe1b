# An issued secret was shown to the next holder of the issuer's name

**Found by** a tester of the pages, a model.

**Showed as** The issuer was revoked. A token of the same name, without the auditor's role, signed in to that tab and saw the auditor's secret.

**Cause** The tab was cleared only when the name changed.

**Fix** Every sign-in clears what is kept in memory.

**Test** `MishapsPageTest.aSecretIsNotShownToTheNextTokenOfThatName`, which was seen to fail before the fix.

**Cost** None.
