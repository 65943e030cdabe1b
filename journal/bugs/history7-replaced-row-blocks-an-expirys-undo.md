# A replaced row hindered the undo of an expiry

**Found by** the seventh tester of histories, a model.

**Showed as** a refused undo of an expiry, for a later load that had passed over a row of an id which the expiry never touched. Nothing was lost.

**Cause.** `GroundsFinder` counted an expiry for every stored row of the id that it covered, also for one that had been replaced before. `Rivals` had made [the same mistake](replay-expiry-of-a-replaced-row-refuses-upload.md).

**Fix.** Only the id's last version before the expiry counts. If that version is undone later, its undo hinders the expiry's, and is itself among the load's grounds.

**Tests:** `VersionedLoadTest.butAnExpiryIsUndoneIfTheRowWasReplacedBeforeIt`, which failed before the fix, and `unlessThatReplacementWasUndone`.
`ChangeStoriesTest` passed 800 seeds, and so did a copy, not kept, with more expiries and with different rows of one version.

**Cost.** While an expiry can be undone, a node keeps an entry for each row that a request has lost to a record.
