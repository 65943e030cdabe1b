# Sign-in took tokens that were not meant for it (fixed)

**Found by** the tester of the API, a model, on real processes.

**Showed as** a session for an ID token with another client's `azp` or a future `nbf`, and roles from signed user info of another issuer and audience.

**Cause** The library's validator checks neither claim, and user info was checked only for its signature and times.

**Fix** An ID token that has an `azp` or several audiences must name this client as `azp`, and `nbf` is checked with a minute's slack. Signed user info must name the issuer and this client.

**Test** `OpenIdProviderTest.anIdTokenForAnotherClientIssuerSignInOrTimeIsRefused` and `signedUserInfoForAnotherIssuerOrClientGivesNoRole`. They were written with the fix, and not run without it.

**Cost** A provider that signs user info without `iss` and `aud` must put the groups in the ID token.
