# Sign-in missed nested groups, and a login

**Found by** the reviewer of libraries, a model, by reading.

**Showed as** no role for groups at `resource_access.aloof.roles` of the user info, if the ID token had that claim for another client. A login that only the user info had was used only when something else was missing.

**Cause.** User info filled gaps only by whole claims, and was not asked for a login.

**Fix.** It fills them at any depth, and what the ID token says still stands. A missing login asks for it too.

**Test.** `OpenIdProviderTest.userInfoFillsGapsWithinAClaim` and `userInfoIsAskedForALoginToo`, which failed first.

**Cost.** One more call to such a provider, whose people get another shown name.
