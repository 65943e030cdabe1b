# An upgrade from 0.2.0 dropped tokens that were issued just before a restore

**Found by** the operator tester, a model.

**Showed as** 401 after the upgrade, for a token that 0.2.0 had issued in an emptied bank before `aloof restore`.

**Cause.** Each start replays the restore's last entry. 0.2.0 kept the emptied bank's tokens at that entry, and 0.3.0 drops them, since a revoked key may have issued them.

**Fix.** The group's feature level says who wrote the entry: below the third it keeps the tokens, and notes them. A later rise to exactly the third shows that 0.3.0 has run on the log, and drops them.
A new restore needs the fourth level, so it never keeps them.

We first took this for impossible, since 0.3.0 may have opened the folders with a member down, and left no entry. But without having heard from every member it answers no request, and once it has, it raises the level within about a second.
Only a bank that 0.3.0 served for less than that gets such a token back, as it was under 0.2.0.

**Test.** `RestorerTest.aTokenThatTheSecondReleaseKeptThroughARestoreOutlastsTheUpgrade`, which failed before, and `oneThatTheThirdHasDroppedStaysAway`.

**Cost.** A field in the tokens' state, and a call that tells state machines the level.
