# A split change to an id that was changed by hand kept the old record

Open for an id that a plain load has stored. **Found by** the sixth tester of data, a model. The open case was a lead, and showed in a test.

**Showed as** two records for one, with exit 0. Id 7 was deleted by hand, and Snowflake's halves of a change from 1 to 7 came in two loads. In one load they were [refused](clients5-split-updates-keep-old-id.md).

**Cause.** `SplitUpdates.decide` neither noted a second half that was only in doubt, nor compared it with the waiting first halves.

**Fix.** Such a half is noted and compared as a new id is, so the second load is refused in either order. Its entry is marked, so that the load of both is still refused, and deletes nothing on a guess.

**Tests:** `SplitUpdatesTest.aChangeToAnIdThatWasDeletedByHandIsRefusedInTwoLoadsToo`, which failed before the fix, and `butSuchAnIdsOwnUpdateMayBeSplit`.

**Cost.** A sound stream is refused, until the version's files are loaded together, if such an id's `INSERT` comes before its `DELETE` while another id's `DELETE` waits, or if a record is deleted by hand or expires between its halves.

**Open.** Id 1 also stays, even in one load, if a plain load that is ahead of the stream has stored 7. The load's note tells of the waiting half. The file and the bank are then just as when a file of ordinary updates is cut after a first export, which must load.
So no rule can delete the record, and [a refusal was taken back](fix8-own-half-refused-after-plain-export.md). `aChangeToAnIdThatAPlainLoadHasStoredEndsTheOldRecord` is expected to fail.
