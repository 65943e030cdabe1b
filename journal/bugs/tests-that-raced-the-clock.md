# Tests that depended on the machine's speed

**Found by** runs of the suite under load, and by reading.

**Showed as** two simulation seeds that "hung" at a load of 200, and one failure of `HistoryCheckTest`, whose cause was not kept.

**Cause and fix.**

| Test | Depended on | Now |
|---|---|---|
| `Sweep` | 300 s on the wall clock | 300 s of computing or being blocked |
| `RunFaultsTest`, `ConsentTest` | Setting a schedule within 10 or 15 s | A time that had passed is set again, twice as far ahead |
| `RunFaultsTest` | A slow run outlasting the kill | One bank is frozen until the fault has struck |
| `HistoryCheckTest` | Nodes storing their hints and neighbors within 3 s | It also waits for those files |
| `HistoryCheckTest` | A random client asking a question that own groups settle | That question is asked of the first snapshot, which the seed decides |

The history check can't keep the default cap throughout: each replaced value counts against it, and a slower machine replaces more.
Its first lists are made under that cap, and three runs at the end are held to it.

**Test.** `SweepTest`, and the tests themselves.

**Cost.** Four more runs in a history check.
