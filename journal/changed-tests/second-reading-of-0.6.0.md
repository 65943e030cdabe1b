# The rest of the tests that 0.6.0 changed

A second reader, a model that wrote none of these changes, read every removed or altered line of the tests from 9b6bd42f to a6c16962, and ran none of them.
No test file was deleted, and no Python test changed. Tests that [the first](worst-bugs-of-0.5.0.md) and [the second reading](nights-and-restores.md) ruled on are here only if their ruling has changed.

| Test | Change | Ruling |
|---|---|---|
| **Storage** | | |
| `WipeTest`, `PieceAttributesTest`: a wiped file is the same whatever it held | The file with the secret is the builder's own, and the innocent one gets its name | Stricter than in 0.5.0. Every byte is compared, where the digest and the header's checksums were left out. `TestPieces.renamed` can't hide a leak, since it changes only the innocent file |
| `RivalsTest.norARepeatedLoadThatAnEarlierReleaseStored` | Its made-up commit also lacks the catalog's life | As strict. The releases without those revisions had no such field |
| `PieceStoreTest` | A helper moved to `DeviceBytes` | As strict |
| `HandoverStepsTest` | A further step, during the copy of the folder | Stricter. All old cases stay, and each must now have struck |
| `BankCallerTest`: a slow first try | The network now reports the stall | As strict for [the new rule](../bugs/bank-of-200.md). A first try that is slow for another reason no longer gets a second, and no release promised one |
| **Loads** | | |
| `ChangeFileTest`: images in two files | A cut file is refused, where it deleted | Stricter. The old case expected the bug. Both orders still end with the same records, and those in between are checked |
| `ChangeFileTest.changesAreUploaded` | Sends no etag again | As in 0.5.0, so no longer looser |
| `CsvLinesTest`, two cases | The message begins with the bad value | As strict. The line's number and the refusal are still required |
| `FoldersTest` | Empty parts have Hadoop's checksums | As strict, and the parts without them are now seen to be refused |
| `LargeLoadTest` | `--accept-stripping` | As strict. It still requires the same list |
| `MissingRecordsTest.aLoadWithoutItsTimeColumnDrawsAWarning` | A dry run is refused like its load | As strict. The warning is still required, for a new id |
| `WatermarkCases`: a log that counts anew | Needs `--adopt take` | As strict for the new rule, with the records checked after each choice |
| `OtherDatabaseTest.aFeedsNoteKeepsNoId`, a known bug | Became `WatermarkCases.theNoteOfAFeedByIdsKeepsNone` | Stricter: every end of a range, on each database |
| `StrippingTest`, `TimesAsVersionsTest`, `TestDatabase` | Helpers' arguments | As strict |
| **The pages and the API** | | |
| `LoadsPageTest`, `MishapsPageTest`, `PageTest`: an upload's answer is lost | Four waits are for "Acknowledged" | As strict. The old notice [was untrue](../bugs/pages-upload-notice-untrue.md). Each still requires that the repeat stores nothing, and a new case blocks the list and requires "Not confirmed" |
| `LoadsPageTest`: the repeat of an undo | Moved to `anUnansweredUndoCanBeRepeated` | As strict. The first case still requires the button |
| `web.http.CsvTest` | A tab or a return before `=1` moved to a new case | Stricter. Both still get their first apostrophe, and now a second |
| `SchedulePageTest`: a member's rolling window | Refused, where it committed | The old case expected [a leak](../bugs/caps-member-cuts-day-under-standing.md). As strict otherwise |
| `TokenGateTest` | Revoking the only gateway exits with 1 | As strict. The old exit code [was the bug](../bugs/chase-last-gateways-revocation-unconfirmed.md) |
| `OpenIdProviderTest` | A case can overrule the standard claims | As strict. No old case names one |
| `BacktestTest`, `StaffApiTest`, `Http`, `Https`, `ReadersBenchmark`, `ExplanationsTest` | Signatures | As strict |
| `RolesTest` | Also the routes and the manual's tables | Stricter |
| **Nights and restores** | | |
| `PolicyTest.scoresThatAreKnownToHaveLetNothingOutSpendNone` | The bank's own log decides, and not the mark on the bytes | As strict for [the new rule](../bugs/api-retried-scores-spend-the-day.md): the same four runs spend the same 80 scores |
| `UncutSnapshotTest` | The emptied machines link first | As strict, since only the scene changed. It was [made to fail without its fix](last-fixes-of-0.6.0.md) later |
| `CoordinatorTest.emptiedCoordinatorsMakeNoBankForgetItsLedger` | | No longer looser: the case before it requires `Strangers.REFUSAL` for the same ledger id |
| The simulation's `Referee.disregard` | | No old test calls it, and no random seed |

## Still looser than in 0.5.0

| Check | What can pass now | Why it stays |
|---|---|---|
| The simulation's `Books` | A needless refusal of an undo, if a versioned load was overtaken or tied | The log doesn't show which loads its rulings saw. A wrong commit still fails, and more of them do |
| The simulation's `Membership` | A wrong "has not agreed to the snapshot's schema" of a late or re-added bank | It has [since been narrowed](last-fixes-of-0.6.0.md) |

## The script of a gateway's move

The tester's script for [a move that drops a load](../bugs/move-drops-a-committed-load.md) keeps a follower's disk stalled until the move has exited. The fix has the move wait for that follower, so the script can't end.
The corrected copy has two more lines: if the move has not exited after 15 s, the stall ends.

That is fair, by reading. A move that returns early, as the old one did within that time, meets the very same fault, and the load, the lost disk and the verdict are unchanged.
The script's own note calls the stall one "of about 8 s", and a disk that stalls for good beside a lost one would be two failures.
Its one weakness: a faulty move that took over 15 s on a busy machine would pass too. So the pass counts together with `SeatTransferTest`, in which the call must fail for as long as the stall lasts.
