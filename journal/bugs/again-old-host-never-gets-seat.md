# After a move, an old host could never get a seat

**Found by** the tester of [the fix for copied folders](tools-copied-folders-capture-production.md), a model.

**Showed as** a bank that stayed one member short, and a coordinator that never voted once it was back on its first host.

**Cause** Our first fix. Its map from old addresses to new ones stayed in the configs for good, and applied to later handovers too.

**Fix** The map is gone. Only the seating that a folder came with is read by the config.

**Test** `SetupTest.aSeatCanThenGoToAnOldHost`, written with the fix, fails if later seatings are read by the config too. Both of the tester's scripts pass.

**Cost** None.
