# An expiry's undo revives a deleted record (fixed)

**Found by** the tester of leads, a model, on real processes.

**Showed as** a record that came back with the undo of an expiry, although its source had deleted it in between, at its row's version.

**Cause.** The deletion lost to the expiry as to a change by hand, and left no trace.

**Fix.** The expiry is one of that load's [grounds](sources-undo-removes-later-loads-rows.md), so its undo is refused. A tombstone for the deletion would have mended this case, but not an update of the same version.

**Tests:** `VersionedLoadTest.norIsAChangeByHandOrAnExpiry`, which failed before the fix.

**Cost.** The later load must be undone first, and loaded again.
