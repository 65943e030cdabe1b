# An undo removes a later load's rows (fixed)

**Found by** the tester of sources, a model, on real processes.

**Showed as** a day's records gone after the undo of a mistaken export that had them too. The day's own file had been acknowledged, and its repeat stored nothing.

**Cause.** A row that is passed over is stored nowhere, so the undo found its id untouched.

**Fix.** A versioned load's receipt names its grounds: the changes that can still be undone and wrote a stamp of an id that it passed over. Where the ruling read the record, changes by hand and expiries of that id count too.
While the load stands, no ground is undone or put back. The load itself is put back only if its grounds stand as they did.

| Option not built | Why not |
|---|---|
| Refuse while any later load has passed over anything | It refuses undos of other ids, and misses changes by hand |
| Stamp the losers | A replay would write as much as a first load, and a plain load's undo can't match a stamp's digest |
| Note only the newest stamp's load | An undo writes stamps again, which hides the load that they came from |

**Tests:** `VersionedLoadTest`, from `aLoadIsNotUndoneWhileALaterOneHasPassedOverRowsForIt` to `aLoadThatLostToManyHindersEvenTheOldest`. All failed before the fix. The simulation's `Books` has the rule too.

**Cost.** More undos must go newest first. A receipt lists [32 ranges](history3-replay-blocks-unrelated-undo.md) of grounds. A load that passes rows over searches its stamps twice, which was not timed.

Polls got their grounds [later](loads-undo-does-not-wait-for-a-feed.md). An earlier release's load of files that passed over any row hinders the undo of every versioned load before it, as a second tester asked.
