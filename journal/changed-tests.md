# Old tests that release 0.4.0 changed

A checker, a model that wrote none of these changes, read the differences from 0.3.0 (d8caa77) to acd1084, and ran nothing.
An old test may change only if it was wrong, and only for one that is as strict. **Follows** means that it follows a change of behavior that the changelog states.

## Looser without cause

| Test | Change | Why | What restores it |
|---|---|---|---|
| `StoredLeasesTest` | The set-up required that no member of a tight group leaves in the second run. It was made to wipe the indexes and try up to six times | The old assertion was right: the changelog of 0.3.0 says of such a group that "none of it leaves again". By [its own entry](bugs/leases-miss-some-members.md), members leave in every run for 4 of 30 seeds. No test or known issue shows that | Have members that leave beside their nominee join its lease, and take the loop out. Until then, add the old assertion as a `@KnownBug` test, and a known issue. The loop has since gone, and both are there |

## The other changes

| Test | Change | Ruling |
|---|---|---|
| Simulation: `Books`, `Trial`, `Loader` | Only a confirmed change must leave a bank behind, and a keep rule's own expiry never does. A load that was put back can be undone anew | Follows. After a calm, every change still counts as confirmed |
| `Disasters`, `Membership`, `SiteImage`, `FenceTest` | A restored bank is closed until its takeover. Losses also strike in storms, and only those get new excuses | Follows, and stricter |
| `Analyst` | A record with new values counts again where it explains a limit. A late run must be late by two clocks | Follows; stricter |
| `LimitWatch` | Records that another run has logged are credited to it whatever the question. Each run, and the turns' whole runs together, are held to the cap | As strict. The old check [was wrong](bugs/limits-seed-929108-passed-its-cap.md) |
| `Sweep` | Its 300 s leave out waits for a core | As strict: a seed that spins or blocks still fails |
| `PlantedBugs` | Three edits follow the code | As strict |
| History check: the cap | 1,000,000 in place of the default, after the first lists | Follows: new values count again. The low caps stay. Nothing shows any more that the default suffices under faults |
| History check: retirement | It waits out one refusal, and fails if that lasts | Follows |
| History check: `StaleLeases`, `Workload`, `HistoryCheckTest` | It waits for the kept files, asks one more question, and adds lasting faults | As strict. The count of own groups is now met before any fault, but the clients ask as before |
| History check: `AllowedFields` | Five more fields may leave a bank | Rightly changed: `docs/privacy.md` lists them. The changelog gives only the link's new version, and should name them |
| `UndoTest` | The model refuses more undos around expiries, and brings back more rows. A load that was put back is undone anew | Follows. It still needs over 200 of each outcome |
| `WatermarkCases` | A feed without its files refuses, where it repeated a range | Follows |
| `PostgresTest`, `DecimalMarksTest`, `CsvTest` | A type widened across the upgrade and an unproven point are refused. A rejects file spells `-1.2340` | Follows. The feed's remaining case is expected to fail |
| `BackupTest`, `SafeguardsTest`, `UpgradeTest`, `OneLiveCopyTest`, `ConsortiumLifeTest` | A takeover after each restore, and `accept-loss` for 0.3.0's two backups | Follows. The older formats' cases are as they were |
| `MembersTest`, `Routine`, `DeploymentTest`, `LedgerTest`, `HistoryGapsTest` | `--before-joining`, `banks --add`, and the wait after a ledger's restore | Follows |
| `CoordinatorTest` | A restore needs the operator's word. A silent gateway keeps its link for longer | Follows |
| `ConsentTest`, `PolicyApiTest`, `WireTest` | Another reason for a stopped run by day, a guarded CSV, and version 4 | Follows |
| `RunFaultsTest`, `ConsentTest` | A schedule whose time had passed is set again. A bank is frozen while the fault strikes | As strict: only an attempt whose fault had not struck is repeated |
| `KeysPageTest`, `JudgingPageTest` | Undo keeps a draft, and a failed save is resent unasked | Follows. "Try again" has a test of its own |
| `Browser`, `KeysPageTest` | Typing over a field, several downloads, and contrast only once the rows have arrived | As strict |
| `AllowanceTest`, `PageTest` | Altered, and put back | As they were |
| `LoadTest`, `CompactionTest`, `RunEndTest`, `GatewayTest`, `DisclosuresTest`, `RosterTest`, `MemoryConsortium` | New arguments and cases | As strict |
| [Five fault scripts](scripts-after-take-over.md) | A takeover after the restore. The drill's script asks production whether a copy waits | Follows. Their limits and final verdicts are as they were |

## Tests that 0.3.0 had made easier

"In fixed orders" means that seeds, and no longer real threads, decide the order of replies. Each execution is as strict, but meets no new order.

| Test | Now |
|---|---|
| `PolicyApiTest`'s free repeat, and `SchemaChangeTest`'s rerun | Back |
| `ForecastTest.commitsUnderACapThatJustSuffices` | Back, in one fixed order |
| `SolverNightsTest`'s cap that a cold run just meets | Back |
| Its equal salts, and its 2% for a warm run | Back, in four fixed orders |
| Its half the rounds, in both cases | Expected to fail |
| `ForecastTest`'s 60,000 records under a cap of 500, and its 24,000 records | Back, in two fixed orders |
| `ForecastTest`'s cap of 1,200 for `timestamp` | Not back, and rightly replaced by 500. By the figure in 14631ce, a bank needs only 1,190, so giving up would be wrong |
| `LimitWatch` | Replaced as above. One run can no longer pass the cap unnoticed |
| `Disasters` | Half of the time, a loss or drill now comes in a storm. [Three cases](bugs/tests-simulation-waited-for-calm.md) are left out |
| `OneLiveCopyTest`'s takeover, and `ConsortiumLifeTest`'s renewal | Both no longer step around their faults |
| `RegionSearchTest`'s missed nominees | Expected to fail |
| The night after a burst of far records | Back with its sizes and limit, in four fixed orders. It lacks the older gateway that ignored the floor, since all sites now upgrade together |
| `HintStoreTest` | Replaced by `FirstFloorTest`, with the same four assertions |

## Later changes

Another checker, a model that wrote none of these, read each against its form before the change.

| Test | Change | Ruling |
|---|---|---|
| `StoredLeasesTest` | The old set-up and assertions, with groups from dice of their own | As strict for the one draw that it makes. That draw is one that passes, and one that doesn't is a `@KnownBug` test and a known issue |
| `CertificatesTest` | A revoked key is no longer among those to renew | Stricter: it now pins the whole list. The old line was wrong, as it expected the advice to issue a revoked person a new key |
| `WebStateTest` | A verdict with an erased note needs the removal's revision | Follows, and 0.3.0 had no such line. But it lost the case of a note that was never erased, and no other in the class had it. `aNoteThatWasNotErasedMayFollowItsAuthorsRemoval` restores that |
| `IndexedClusterTest` | It also waits for the manifest | As strict. The old wait could end before the index was stored, and the assertions are as they were |
| `SchemaDraftTest` | The stand-in of a small sample is 0, not one record's value | As strict. The old value was a record's, in a file for all banks. A new test pins the medians of a large sample |
| `ScheduleChangeTest`, `HistoryGapsTest` | They resume with the new field | Stricter, and as strict. The first also checks that `--off` leaves the hold |
| `RosterTest` | The wording for full or failing disks | As strict: the same names in the whole sentence |
| `SimRaft` | A member that still leads installs no saved state from a late message | The old model was wrong: a snapshot comes with its sender's term. `RatisLogTest` checks the real log for it |
| `SimRaft` | A member without a quorum may forget a leader that it can't reach | As a real follower does at its election timeout. It happens by chance, so stale beliefs still occur |
| `Analyst` | An opt-in on emptied machines doesn't outlast their restore | The old check was wrong, since a restore replaces the policy. It excuses only a declined run. The check that no run gets more than was allowed is unchanged |
| `ByteRules` | A list's entry excuses 1 byte, not 40 | Stricter |

## The last changes

A checker, a model that wrote none of these, read every removed or altered line of the tests from da52eb0 to fec0d70. It ran only the script. None of the old cases had to be put back.

| Test | Change | Ruling |
|---|---|---|
| `NightsTest`: a make-up or rerun in the 12 hours before a night | The two share a cap, so less leaves | The old cases were wrong: they expected [two caps within hours](bugs/nights-three-caps-in-13-hours.md). The counts are still exact, and wrong clocks have more cases. The one that wanted both caps is a `@KnownBug` test and a known issue |
| `NightsTest`: a longer rerun | It gets the allowance, not the rest of the cap | Contradicted by [its fix](bugs/access-longer-rerun-costs-next-night.md). The next night must still have its whole cap, now one hour later and not 17 |
| `NightsTest`: runs that are set aside | The operator's warm run is too | [Follows](bugs/nights-members-runs-drop-leases.md). That an asker can't set a run aside is now checked on the schedule's |
| `LeasePropertiesTest` | The nine runs keep the leases only if they are set aside | Follows the same fix, and was expected to fail. With the line above it covers the bug beside a schedule. Without one the leases still go, which it now pins |
| `NodeSolverTest` | The ladder runs' set-up is shared | Stricter: the same refusal within 64 runs, no longer expected to fail, and room must come back |
| `CsvLinesTest` | Two cases that were expected to fail are in lists of cases | Stricter: both schemas, deletions too, and the rows or the message. [What no reader can mend](bugs/restored-csv-quote-rule-errs-both-ways.md) is expected to fail |
| `PostgresTest` | A feature that was widened in some rows across the upgrade is refused, where the load was to be empty | [Follows](bugs/readers-first-feed-after-upgrade-revives-records.md), and was expected to fail. No old row may be taken, as before, and the feed must go on after one load of the old type |
| `PolicyTest`'s edit without a revision | It goes by the request's arrival | [Follows](bugs/requests-cut-hides-hang-up.md). An overtaken edit must still change nothing. The check for a hang-up moved to the API, where only `HangupsTest` and an upload test it: no test sends a policy and hangs up |
| `LateCommandTest`, `HangupsTest` | A request has an arrival | As strict: the same assertions, and one case is no longer expected to fail |
| `UndoTest`'s model, and the simulation's `Books` | An undo touches all of its load's ids | The old models [shared the bug](bugs/core-put-back-deletion-leaves-records.md). They now demand the refusal, and check rows and counts as before |
| The simulation's `Analyst.late` | A run's end that is stamped before its start says nothing | Looser for such a run only, and with cause. One clock may be a day slow, and a leader that knows two takes the earlier. The true time must still be past the deadline. No entry names the seed, so this is by reading |
| `HistoryGapsTest`'s lagging bank | It is fed pages until it has caught up | Stricter. One page can't hold [the second pass](bugs/restores-newer-backup-after-older-skips-lists.md). It adds restarts, an archive and the lists |
| `RaftFolderTest.alsoOneThatThisReleaseHasNeverOpened` | Replaced by `RefoundingTest` | The old one, expected to fail, was wrong: [one node's word must not set a log aside](bugs/copies-replaced-member-stops-restored-bank.md). The new one checks on a real group that such a log takes no part |
| `FoundingTest` | It has a folder, and more hearsay | Stricter |
| `WatermarkCases`, `TestBank`, `HeldLink`, `SchemaChangeTest`, `SeatsTest`, `HandoverTest`, `TestRaftGroup` | New arguments and shared set-up | As strict: no assertion changed |
| `SettingsTest`, `StoredLeasesTest`, `WebStateTest`, and other cases of `NightsTest` and `PolicyTest` | No longer expected to fail | Stricter |
| `SolverNightsTest`, and `CoordinatorTest` and `LinkMeterTest` on a run's bytes | Only new lines | As they were |
| [The script](scripts-after-take-over.md) `operator-snapshot-number-used-twice` | It runs `schedule --resume` before a bank cuts | Follows |

## The changes after those

A checker, a model that wrote none of these, read every removed or altered line of the tests from fec0d70 to 9745cd63. It ran the old forms of `NodeSolverTest` and `CsvTest`.
Three tests had lost a case, and have it back. `RunFaultsTest`, `JudgingPageTest`, `ConsentTest` and the simulation's `Loader` are as the first checker saw them, and `ForecastTest` has only a new test.

| Test | Change | Ruling |
|---|---|---|
| The feeds of `LateCommandTest` and `UndoTest` | Each load has a row | [Follows](bugs/users-idle-load-outlasts-undo.md), but lost the loads without rows that overtake or are overtaken. Both cases are back |
| `NodeSolverTest.climb` | Runs that are set aside climb another shard | With cause: on the same shard the last run now fits. That lost the case of one shard, which `alsoOnTheSchedulesOwnShard` restores |
| `CsvTest.aMendedRejectKeepsAnId…` | The id `'-x` needs `--verbatim-ids` | [Follows](bugs/files-export-still-deletes-in-part.md), but lost the mended file without the option. That is refused, which the test now pins. The changelog had said that it loads |
| `UpgradeTest` | The backups of 0.2.0 need `--take-over` and `accept-loss` too, and the bank must be `BEHIND` | Follows, and stricter. The old case expected [a bug](bugs/restored-unmet-bank-passes-for-whole.md), and the answers are compared as before |
| The history check's `ByteRules`, `RunMeter`, `LocalTrial` and `CheckerTest` | Replication is read on the leader's lines. Heartbeats outside the run and one slow follower are excused, and a run that meets an election is metered anew | The old rule [was wrong](bugs/bytes-check-counts-others-traffic.md). Each excuse is a measured amount, the banks' limits are the same, and what moved during the run now has no excuse. A report may pass the relays' count by what the slower follower has yet to get |
| The history check's `AllowedFields` | `behind` and `rule` may leave a bank | Rightly changed: `docs/privacy.md` lists them |
| The simulation's `Disasters` | A bank that is cut off often goes back to the start of that cut | Stricter. Seven of ten still go back to an older image |
| `BorderWatch` | A record that leaves again after its bank's loss is one record without a verdict | As strict: it gets one verdict. `LimitWatch` still sees both times |
| `BorderWatch` and `Books` | They don't read a restore of the ledger as one of its commands | As strict |
| `SimRaft.backUp` | A backup has every applied command, also just after restarts | The old model was wrong: seed 450 listed a piece that was compacted away |
| `MishapsPageTest.anUnconfirmedVerdictIsSentAgain…` | A note that was left with Esc stays a draft | Follows the manual, where Enter saves. Stricter: it also checks the draft. Another test only got a record of its own |
| `SetupTest`, `SeatsTest` | A place replaces the map of moves | As strict: the same addresses, and no part of the config may name the old host |
| `MemoryConsortium` | A rerun doesn't replace its first run as the precedent | Follows the ledger. Its new switches are off in the old tests |
| `KeepRuleTest`, `IdsTest`, `LoadingTest`, `PostgresTest` | No longer expected to fail, or more cases | Stricter |
| `PlantedBugs`, `TestLedger`, `ForgottenLoadsTest`, `CoveredRecordsTest`, `LeasePropertiesTest`, `WatermarkCases`, `SolverNightsTest` | A moved method, shared set-up and new tests | As strict: no assertion changed |
| `IndexedClusterTest` | Before the kill it waits for the manifest of the run's index, not for any | As strict, with the same workload and assertions. The old wait [could end too soon](bugs/tests-index-killed-before-its-manifest.md), as `IndexerTest` shows |
| `MemberFinderTest` | A folder follows a ledger that is founded anew on its first hosts only once its file is deleted | The old case was wrong: [a drill looks the same](bugs/ops-feed-loads-into-drill-on-old-hosts.md). The changelog has the step, and the other cases are kept |
| `CsvLinesTest`, and three cases of `SetupTest` | One more list, and no longer expected to fail | Stricter |
| The simulation's `Analyst` | A run may end for a lost log if its bank was put back | Looser, but [the old check was wrong](bugs/tests-seed-1694-lost-log.md). It accepts a put-back at any earlier time of the trial |
| `Disasters`, `SetupTest`, `ForgottenLoadsTest`, `TestNode` | Shared set-up, with the same values | As strict |
| `BorderWatch` | It forgets the undelivered records of a bank that is put back | Looser, narrowly: [nobody can know of them](bugs/tests-seeds-400607-and-405692.md) |
| `Disasters` | It takes a copy for turned away only once that leads | As strict. The old wait could end too soon |
| `LateCommandTest`, `TestLedger` | A put-back brings the newest watermark back | As strict. The old expected value was wrong |
| `PrecedentsTest` | Only a bank's refusal counts, and another schema's run is no precedent | As strict, once its helper again told a missing precedent from an empty list, as the checker asked |

## A change in 0.5.0

A checker, a model that didn't write it, read 3cf56cbf, and ran the test with both its old and its new counts.

| Test | Change | Ruling |
|---|---|---|
| `ScenarioTest.leadersThatDieInMidRoundShareOneBatch` | The batch includes what the first leader had asked for without an answer | The old count [was wrong](bugs/storage-bank-put-back-in-mid-load.md). As strict where no request is open, as in all four cases when it was checked, and it watches 500 ms longer. Otherwise narrowly looser: it allows for records that were asked for, where only those that a bank has logged need it. One variant of the code had 2 open beside 11 that had left. Neither form notices if `Dealer` ends its recovery before the batch is scored again |

## The credit of waves

A checker, a model that wrote none of it, read what ff376f68 changed in the tests, and ran its planted bugs.

| Test | Change | Ruling |
|---|---|---|
| `BorderWatch`, for runs in rounds | Two checks moved into methods | As strict: every check is made as before, in the same order and with the old credit |
| `BorderWatch`, for runs in waves | Each batch is checked against the log, the values and the limits, and by `CreditWatch` | Follows the wider credit, but was looser than that in four ways, which are mended below. Ids, fine windows and the reported counts are checked as in rounds |
| `SolverPropertiesTest`, `VoucherWatch`, `SealedValues`, `MemoryConsortium` | They also follow waves | As strict: the old properties draw the same cases and assert the same |

| The check of waves | Why that was too little | Now |
|---|---|---|
| Counted only the records that were out at one moment | A wave leaves in batches, each with its verdicts before the next. The simulation's hold 48 and no credit is under 100, so the check could never fail | It counts all of a wave, against the credit that it began with. A first credit of 21 for each place, with waves that fill it, fails seed 2 |
| Asked for verdicts only on records that had been sent | A wave could begin while part of the one before was logged and yet to leave | That part fails the check when it leaves |
| Took a record for known if any other run had logged its id | With new values or a new member it is new again | It is also new if the log says so |
| Didn't ask whether all banks had opened the snapshot | The rule demands it | It does |

Four of the five planted bugs failed one of the first six seeds. The failover that renews the credit was not caught in five minutes of seeds, since the hub must be lost just before a first verdict. It now has a scene.

## The other changes since 0.6.0

The lead, a model that wrote none of these, read the lines that they replace. It ran no planted bugs for this. No fault test's timing, workload size or seed was eased.

| Test | Change | Ruling |
|---|---|---|
| `WireTest`, `TrustTest`, `TestKeys` | The new transport's classes and exceptions | The same peers are refused |
| `CatalogServiceTest` | One entry at the log, and not eight | Follows commands that share entries, and also bounds the entries |
| `PlantedBugs` | One bug's text follows the rewritten code | It plants the same mistake |
| `AllowedFields` | A bank may send `times` | Wider on purpose, for the timeline. The changelog says what that tells |
| The pages' tests | Shortcuts have Alt | The tests of a word that acts went with that behavior, and others show that a sentence judges nothing |
| `TurnstileTest`, `TrialMachineTest` | Deleted with their code | `CatalogServiceTest` and `TrialDriverTest` cover what replaced it |

## When the waves became the default

Their author, a model, lists these for a second reading. No seed, workload or limit has changed unless a row says so.

| Test | Change | Why it is as strict |
|---|---|---|
| `TrafficRules`, `CheckerTest` | Candidates and distances are also read from batches and answers. A stalled gateway may have logged its wave's `most`, with an own list its credit, or in a recall what has left before | A recall adds nothing to the room for new records. The old allowance was the request's `count`, which for a recall had no limit. A count allows none, and a new case shows that |
| `AllowedFields` | The waves' replies | `docs/privacy.md` lists each field. None holds an id, and values only sealed |
| `SolverHistoryTest` | `CreditWatch` in place of the old credit, which was for all banks together. "At first every record is new" became: on every night, as many left as were logged | It follows the credit's new rule. The waves' messages have no flag for new records |
| `SolverNightsTest`, `StoredProofsTest` | Recalled records are those that a recall's wave has logged. Floors are read from lifts, withheld records from reports, and every batch of every rung counts as a batch | The same limits |
| `SolverNightsTest`: a looser verdict | The test raises a probe's verdict to 850, where it halved the distances to get that | The same verdict. Since a warm rerun now needs none, there is a cold one too, which asserts that it got one |
| `SolverNightsTest`: only own records join a proof | One check of a message that the waves lack is gone | All their searches pass the remaining check |
| `SealingTest` | It changes an inquiry's batch, and also replays an earlier run's batch into the ladder | One more case |
| `RunEndTest` | It loses a record between shard and gateway too. The miscounted replies are those to searches | One more case |
| `ScenarioTest` | Its ambushes wait for answers, batches and counts, and an order is a wave's `most` | The same moments and limits, with 7 records for a top 6 |
| `SolverCasesTest` | Distances and exact searches are counted in the new messages | The same limits |
| `SimulationTest`, `HistoryCheckTest` | No record is "settled by own group". The history check demands `triangle` in its place | The waves have no such rung: a nominee's verdict settles a group by the triangle bound. A new sweep in rounds still demands it |
| `WavesTest`, `LateCheckTest`, `RandomPlansTest`, `FullRegionTest`, `FullerWindowTest`, `SmallWaves`, `SmallWindows`, and the planted bugs in the old drivers | They ask for the old rounds | They test regions, planners, guidance and predicted floors, and go with those |
| `NodeSolverTest`, `ShardRunTest` | Shards are lifted, where they climbed and were pulled from | The same heap and failures, on the path that runs now take |
| `CoordinatorTest`: a run that waits for its turn | Its lists are `classic` | Only those still take turns. The ladder's call the banks themselves, so each rightly names both |
| `SolverCasesTest`: a hopeless run, and a large node | Each limit is now a `@KnownBug`, and the rest of each test still has to pass | **Not as strict:** the waves miss both limits, [one](bugs/waves-forecast-late-in-uneven-banks.md) with 3,300 records against 2,000 and [one](bugs/waves-search-exactly-for-near-misses.md) with 514 searches against 250. Both have since been mended, and are as they were |

## The night and its chores

No workload or seed was changed, and only the last test waits where it did not.

| Test | Change |
|---|---|
| `NightWatchTest` | It is now `NightTest`, with the same times. A load is told by its call and not by the catalog, so the case of a load from before the node's start is gone |
| `TestNode`, `ProofStoreTest` | The same states of a node are given as a stage |
| `ArchitectureTest` | `chore` is a layer |
| `ErasureTest`: a damaged copy that can't be replaced | It began to fail, since it listed the files just as the repair of other files wrote a draft. The secret must still be gone from every file at once. The list of files may now take up to a second to agree |

## A second reading of the waves' and the chores' changes

The tester, a model that wrote none of them, read every replaced line of the tests from 30fc71ef to 5a984032, but for the profiles. It ran no planted bugs. No old test's seed or workload was eased.

| Test | Ruling |
|---|---|
| `SolverCasesTest`: a hopeless run, and a large node | **Looser.** The limits are the same, but the build no longer fails on them. Both are in the README's known issues |
| `TrafficRules`: the cap across runs | **Was looser, and is mended.** One unanswered recall added all that had ever left the bank to the room for new records. What stays wider follows the credit: with an own list, an unanswered wave may have logged up to that |
| `SolverNightsTest`: a looser verdict | **Had stopped testing its case, and is mended.** Its warm rerun got no verdict to loosen. The cold one asserts that it did |
| `Retirements`, `RunRules`: a retired `after` | **Were a little looser, and are mended.** They excused a refusal that named any retired snapshot, and not only the request's own `after` |
| `ErasureTest`: a damaged copy | The list of files gets a second that it didn't have. The promise, that the secret is gone when the command returns, is checked as before |
| `SlowAndLostNodesTest` | It is newer than that range's start. It has since got a third run in which to learn of the slow node |
| `SolverHistoryTest`, `LimitWatch`, `AllowedFields`, `Referee`, `ListRules`, `Membership`, `PolicyTest`, `GatewayTest` | Follow the credit's new rule, the waves' messages and late records. A skipped day allows one more account, where the rule allows two |
| The tests and planted bugs that ask for the old rounds | As strict, but they no longer say anything of the default. `SolverBugs` plants their like in the waves |
| `ApiTest`, `PageTest`, `SignInPageTest`, `CasesPageTest` | Follow the Search page and scores against older neighbors. `ApiTest` leaves the two routes of `find` to other tests |
| The rest of the two tables above | As strict |

## When the old drivers were deleted

Their deleter, a model, lists these for a second reading. A ported test keeps its data and seeds unless its row says otherwise.

| Test that went | Its behavior is now tested by |
|---|---|
| `FirstFloorTest` | `WaveOrdersTest`: the same list gives a recall from 980, and none if cold. A window's first level has the next row |
| `FullerWindowTest` | `WaveOrdersTest`: a peak day's first level is over the last cut-off |
| `LateCheckTest` | `WaveOrdersTest`: a check of the proofs whose last page is lost is repeated |
| `RandomPlansTest` | `WaveOrdersTest`: the same 40 seeds, with random levels, sizes, lots, beams and cells in place of random plans and regions. The rung `own group` and pulls no longer exist |
| `WavesTest` | `LargeBankInWavesTest`: four of 30 nodes die on a later rung |
| `RegionSearchTest` | `NearPointsTest` has its four cases of that class unchanged, with the known bug. The two of `RegionMap` go with it |
| `JudgedCandidatesTest`, and the windows of `CandidateLogTest` and `SealedLogTest` | `PublishedTest`, with 1,024 features since it needs a schema, and the sweep `in-waves` with a window of 16. No log of candidates is copied any more: each message brings its values |
| `SealedLogTest`: the credit, and the four planted overdrafts | `WaveOrdersTest`: a hub that asks for every record gets only the credit. The planted "wave beyond the credit" and "failover that renews the credit" |
| `NodeSolverTest`: a step that outlived its call; a pull's size | The same test, with a probe that goes on without the fork's own section; a lift's size at 1,000 neighbors |
| `NodeSolverTest`: a region's heap | `ladderRunsCountTogether`. A node holds no other node's records |
| `RunEndTest`, `SimulationTest`: a record lost before its region | Their cases between shard and gateway, which were there already |
| `SealingTest`: values in the open in `News` and `Measure` | No message to a bank has a field for them now, which `PrivacyPageTest` checks. Unsealed bytes in an inquiry still fail the run. The scores' cases tamper with inquiries |
| `GatewayTest`: a bug is reported | The same test, with a malformed token for the bug |
| `TrafficRecordTest`, `LostEntriesTest`, `CheckerTest`, `BorderWatch`, `TrafficRules`, `VoucherWatch` | The same checks on batches and inquiries. `BorderWatch` now looks for fingerprints in the waves' bounds too, which it had not. No message claims that a record is known, so that check is gone |
| `ManyNeighborsTest` | The same test. Its probes find nothing, where a plan declined them |
| `CutsTest` | `SpreadTest` and `LastingCutsTest`. A fork goes around a peer that it can't reach, so the gateway keeps no count of cuts |
| `PassesTest` | A gateway has no passes of its own. `WaveFaultsTest` has hubs that reach a gateway before its `Begin` |
| `DescentTest` | `WaveOrdersTest` and `DayWavesTest` for the first level, and `SolverNightsTest` and `HomeFloorTest` for what lots let out. Its floors and turns have no counterpart |
| `BankLadderTest` | `SolverCasesTest.aLargeNodeSearchesExactlyForFewNearMisses`, whose limit the waves [missed when they became the default](#when-the-waves-became-the-default) |
| `MutualBoundsTest` | Open records no longer bound each other at home. `SolverNightsTest` limits what thinly spread ones disclose, and "a record is its own neighbor at home" is planted |
| `FullRegionTest` | `LowFloorTest`, for a low floor on a small heap. **Not as strict:** a region had a limit on its open records, and [a gateway has none](waves.md#what-is-left) |
| The sweeps `in-rounds`, `small-waves` and `small-windows`, and 13 more planted bugs in the old drivers | `in-waves`, and the bugs of `SolverBugs` and `InWaves`. "A wave that asks a node again" is "near sections that are probed twice" |

## After the full suite on one solver

No assertion changed but the first's wording. A second reader, a model, found both as strict.

| Test | Change | Why |
|---|---|---|
| `CoordinatorTest.aBanksBrokenInvariantFailsTheRunAtOnceAndIsNamed` | Expects "gateway" for "region" | The message changed when regions went |
| `UploadWorkerTest` | Its stand-in member fails commands as it does queries | A load's first call is now a command |

That reader also read the simulation's variants, `PlantedBugs` and `BorderWatch`, and ran nothing. It found no lost check that still applies, and these gaps:

- No planted bug disables `Certifier`'s check that every scored record is listed or settled.
- "A group's member is its own witness" has no direct successor, and no planted overdraft is particular to groups or nominees.
- The check for fingerprints doesn't read `WaveReport.expected` or `crowding.bound`.

### Those gaps, closed

Their author, a model, planted each bug in a scratch copy, and saw the test fail.

| Gap | Test | With the bug |
|---|---|---|
| The certificate's check of scored records | `WaveOrdersTest.noBankCertifiesAListThatLacksOneOfItsScoredRecords`, and a bug in `SolverBugs` | The bank certifies. Seed 0 gives a wrong list |
| A group's member as its own witness | `CoveredRecordsTest`, for a seat that the index finds. The bug in `SolverBugs` is also in a seat from another node, which has no test by itself | The outlier is settled. Seed 2 fails |
| Overdrafts by groups | `WaveOrdersTest.groupsThatGoFirstGetOnlyTheCreditToo`, and a bug in `InWaves` | 600 leave for a credit of 100. Seed 12 fails |
| Fingerprints | `BorderWatch` also reads `expected` and `crowding.bound`. No number may exceed the common stand-in, so a single fingerprint now fails too | Seed 1 fails for each of two bugs in `InWaves` |
| `FullRegionTest` | `FullGatewayTest` has its two cases with their data and limit. It also counts what is held, and has a failover. A sweep has [full gateways](full-gateways-and-bursts.md) | 972 are held for 120, and 145 for 30 |
| The thresholds for laggards | `LaggardsTest`, and `SlowAndLostNodesTest` for the least lag and the price of help | Each of six changed thresholds fails a case |

## The moves' loaders confirm their loads

Seed 22 of `MovesSimulationTest` failed once other changes had moved its timing: a single score used a snapshot without a load of 0.2 s before, at a bank that was cut off.
That test's loaders counted a load as acknowledged once it was stored. No command does: they wait until [the ledger holds its position](../docs/runs.md#when-a-load-is-acknowledged), and a score's reuse of a snapshot rests on that. The main simulation's loaders always did.

These now confirm too, with the same seeds and checks. That moves each seed's course, so the old course of seed 22 was also played without that one check, and passed.
What the test no longer shows is that a new snapshot holds loads which were stored but never confirmed. Nothing promises that.
