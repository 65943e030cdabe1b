# Issuing again after a lost answer made two tokens

**Found by** a tester of the pages, a model.

**Showed as** Two valid tokens are listed. Nobody has the first one's secret.

**Cause** `POST /v1/tokens` took no key, and a secret is not stored, so its answer couldn't be repeated.

**Fix** Under a key, the secret is an HMAC of the key and the request under the issuer's own secret, so a repeat makes the same token and nothing new is stored. The page sends a random key. Having a repeat revoke the earlier token lost: a late first copy would revoke the one in use.

**Test** `MishapsPageTest.issuingAgainAfterALostAnswerLeavesOneToken` and `StaffApiTest.aTokenIsIssuedOnceUnderItsKey`. Both failed before the fix.

**Cost** Whoever has both the issuer's secret and the key can work out the token, so a short key is refused.
