# One gateway's fast clock ended other people's sessions

**Found by** a review of the causes, by a model, from reading.

**Showed as** Not shown on real processes. A sign-in at a gateway whose clock is ten hours fast would drop every session of the bank, and that gateway would refuse valid ones.

**Cause** `Sessions` dropped what had expired by the new session's start. `Authenticator` used the gateway's own clock.

**Fix** Sessions are dropped only when they are the oldest of 20,000. Old entries lack `keeps_others`, and replay as before. Tokens and sessions begin and expire by `GroupClock`, the median of the gateways' clocks. A bank of one gateway has only its own.

**Test** `WebStateTest.aSignInAtAFastClockEndsNoOtherSession` and `AuthenticatorTest`.

**Cost** Expired sessions stay in the state, a few MB at most. Signing in needs feature level 4. Gateways ask each other for the time twice a second.
