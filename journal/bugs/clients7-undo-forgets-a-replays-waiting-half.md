# An undo forgot the waiting half of a replay

**Found by** the seventh tester of clients, a model. No release has had it.

**Showed as** two records for one, with exit 0. A file that ended with the `DELETE` of a change of id was loaded twice, the first load was undone, and then the `INSERT` came.

**Cause.** The replay found its half in [the note](loads-record-is-gone-between-an-updates-halves.md) and wrote no version of that, so the undo took the entry away.

**Fix.** A load with such halves always writes the note.

**Test:** `SplitUpdatesTest.orALoadIsUndoneWhoseReplayStands`, which failed before the fix.

**Cost.** A replay can make a load of halves that overlaps it be judged again.
