# Issuing again after a lost answer makes two tokens (open)

**Found by** a tester of the pages, a model.

**Showed as** Two valid tokens are listed. Nobody has the first one's secret.

**Cause** `POST /v1/tokens` takes no key, and a secret is not stored, so its answer can't be repeated.

**Fix** None yet. The request needs a key, whose repeat revokes the token that it issued before. The page could guess that token from its name and time, but might then revoke one that is in use.

**Test** `MishapsPageTest.issuingAgainAfterALostAnswerLeavesOneToken`, marked as a known bug.

**Cost** None.
