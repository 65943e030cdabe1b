# Ways in which a split change of id kept its old record

**Found by** the fifth testers of clients and of histories, both models. They are holes in [the note of halves](loads-record-is-gone-between-an-updates-halves.md), which no release has had.

| Find | Cause | Fix | Test in `SplitUpdatesTest` |
|---|---|---|---|
| `clients5-many-split-updates-keep-old-id` | The note dropped entries beyond 900 | It keeps the span of their versions. There, a lone half that may change an id is refused without one of the other kind | `orIsAmongMoreThanANoteHolds` |
| `clients5-undo-forgets-waiting-half` | A load without rows left an idle note, as a poll does, which fell with the load before it | Its loader marks it as never idle | `orAnEarlierLoadOfOtherIdsIsUndone` |
| `history5-reused-id-out-of-order-stays` | A replayed second half counted as a new id only by the note | It also does if the load has its id's deletion just before it | `aChangeToAnIdWhoseDeletionCameLateIsAppliedByTheLoadOfBoth` |
| `clients5-id-change-onto-deleted-id` | A stamp without a record counted as an id in use | Such a load is refused, since only the source knows | `aChangeToAnIdThatWasDeletedByHandIsRefusedUntilItIsMadePlain` |
| `clients5-key-takes-deletion-for-a-repeat` | A load's digest had a first half as a deletion | It tells them apart, unless an earlier release made the receipt | `aDeletionIsNoRepeatOfAHalf` |

The second fix failed its test at first: the catalog also took the note for that of an old release's idle poll.

**Cost.** In a dropped span, lone halves are refused that no noted load would have met. So is a cut file that has a lone `DELETE` beside the `INSERT` of an expired record with a stamp.

**Open.** In the third, the old record stays until both files are loaded together, as the first load's note advises. Before the deletion has come, the file is equal to one that was cut.

So is `history5-expired-id-excuses-half-update`, for which no fix is possible. A file with one id's `DELETE` and the `INSERT` of an id that the bank lacks has the very bytes of a change of id, which must delete.
The bank keeps no trace of an expired record of a plain load, or of one that it never had. The next file brings the record back. `aHalfUnderAnIdThatTheBankLacksEndsNoOtherRecord` is expected to fail.
