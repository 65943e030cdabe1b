# An odd redirectUri was an internal error

**Found by** a model, from reading.

**Showed as** 500 for an address that the OpenID library forbids, such as one with a fragment.

**Cause** Only the address's syntax was checked first.

**Fix** The library's own check runs first, and gives 400.

**Test** `SignInPageTest.nobodyGetsInWithoutAGroupOrWithACodeFromElsewhere`.
Without the check it gets 500, and fails.

**Cost** None.
