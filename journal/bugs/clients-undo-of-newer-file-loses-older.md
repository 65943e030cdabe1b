# The undo of a newer file loses an older one (fixed)

**Found by** the tester of clients, a model, on real processes.

**Showed as** an update and a deletion that were lost when a file of higher versions, which had come first, was undone.

**Cause.** A row that loses to a higher version is stored nowhere.

**Fix.** That of [the undo which removed a later load's rows](sources-undo-removes-later-loads-rows.md).

**Tests:** `VersionedLoadTest.aLoadIsNotUndoneWhileALaterOneHasPassedOverRowsForIt`, which failed before the fix.

**Cost.** The older file must be undone first, and loaded again.
