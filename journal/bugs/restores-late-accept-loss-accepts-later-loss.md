# A late accept-loss accepted a later loss

**Found by** the restores tester, a model.

**Showed as** a request that was held up on the network, and arrived after its repeat and after a second loss. A list then committed without an acknowledged record.

**Cause** No change of settings said what its sender had seen. The repeat had a new key.

**Fix** The status has a version of the settings, which every change and every restore raises, and a digest of the losses. Each change names the version, and `accept-loss` the digest too. The ledger refuses any other. A client that is still waiting reads again and repeats; `accept-loss` and `schedule --resume` exit with 2 instead.

**Test** `SettingsTest`: `onlyTheLossThatWasSeenIsAccepted`, `aLateChangeDoesNotUndoALaterOneThatChangedNothing` and `aChangeFromBeforeARestoreIsRefused`. They failed before the fix.

**Cost** One more round trip for a change. Ledger format 4.
