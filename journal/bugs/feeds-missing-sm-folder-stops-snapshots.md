# A member without its folder `sm` took no more Raft snapshots

**Found by** the feeds tester, a model.

**Showed as** a log that was never purged, while status said `ok`.

**Cause.** Ratis makes the folder only with a new log.

**Fix.** Mending a member's folder makes it again.

**Test.** `DamageTest.aMemberThatLostItsFolderOfSnapshotsTakesThemAgain`, which failed before.

**Cost.** None.
