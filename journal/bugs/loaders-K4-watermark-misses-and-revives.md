# A watermark feed misses a changed row (open), and revived deleted records (fixed)

**Found by** the loaders tester, a model.

**Showed as** (1) a row that changed under an old watermark value and was never taken, and (2) a deleted
record that came back after the feed had lost its hash files.

**Cause** (1) Closed values are compared by a hash of id and value only. (2) All rows of a range without its
file counted as new.

**Fix** (2) The load is refused: see loaders-deletion-feed-replays-old-deletions.md. (1) is open, and
narrower: `--overlap` can now be added or widened at any time, and rows that share the newest timestamp stay
open however many they are. Hashing whole rows in the database was designed but not built. It needs a second
set of hashes for each range, to get across a change of columns or types. It also makes a query with a feature
such as an age, or a sum of floats in no fixed order, take all rows again at each load, which overrules the
bank's deletions.

**Test** `WatermarkCases.anotherMachineTakesExactlyTheNewRowsOrRefuses`, which failed before the fix, and
`aCrowdAtOneValueIsTakenOnce`. `aRowThatChangesUnderAnOldValueIsTaken` is marked as a known bug.

**Cost** Rows that one statement stamped are fetched again until a newer stamp appears.
