# A split change to an id that was changed by hand kept the old record

**Found by** the sixth tester of data, a model. The case of a plain load was a lead, and showed in a test.

**Showed as** two records for one, with exit 0. Id 7 was deleted by hand, and Snowflake's halves of a change from 1 to 7 came in two loads. In one load they were [refused](clients5-split-updates-keep-old-id.md).
Id 1 also stayed, even in one load, if a plain load that was ahead of the stream had stored 7.

**Cause.** `SplitUpdates.decide` neither noted a second half that was only in doubt, nor compared it with the waiting first halves. And any record counted as an id that the source had in use.

**Fix.** Such a half is noted and compared as a new id is, so the second load is refused in either order. Its entry is marked, so that the load of both is still refused, and deletes nothing on a guess.
A half is also in doubt if its id has no stamp and the record is already this very row, or if the stamp is a deletion and there is a record.

**Tests:** `SplitUpdatesTest`, from `aChangeToAnIdThatWasDeletedByHandIsRefusedInTwoLoadsToo` to `butUpdatesOfAPlainLoadsRecordsMayBeCutAnywhere`. The four cases that expect a refusal failed before the fix.

**Cost.** A sound stream is refused, until the version's files are loaded together, if such an id's `INSERT` comes before its `DELETE` while another id's `DELETE` waits, or if a record is deleted by hand between its halves.
That includes an update which changes nothing that a plain load has stored. The lookup reads the records of lone halves without stamps once more. That was not timed.

**Open.** The old record stays if the plain load has another row of 7 than the change. The load's note tells of the waiting half. The file and the bank are then just as when a file of ordinary updates is cut after a first export, which must load.
So no rule can delete the record, and a refusal would hit all those files. `aChangeToAnIdThatAPlainLoadHasStoredEndsTheOldRecord` is expected to fail.
