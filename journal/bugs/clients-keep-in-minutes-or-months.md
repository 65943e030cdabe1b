# `expire --keep 3m` kept three minutes

**Found by** the clients tester, a model, as a lead.

**Showed as:** One who meant three months would have lost nearly all records at the next snapshot,
for good.

**Cause:** The age took the units of deadlines.

**Fix:** `m` is refused there. The manual of 0.3.0 showed it only for other options.

**Test:** `StoreCommandsTest.repairsRetiresExpiresAndErases`, which failed before.

**Cost:** Minutes are given as seconds.
