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

## Not yet checked

| Test | Change |
|---|---|
| `NightsTest` | A run in the 12 hours before a night now shares its cap, so five cases expect less to leave. The one that wanted both caps is expected to fail |
| `TestBank` | It notes whether a run is a routine one, as the ledger does |
| `SetupTest.aDrillOnFewerMachinesKnowsNoneOfProduction` | A config may name production's address as one that it must not call |
| `UndoTest`'s model, and the simulation's `Books` | An undo touches all of its load's ids |
| The simulation's `Analyst.late` | A run's end that is stamped before its start says nothing, so only the true time counts |
| `PolicyTest`'s edit without a revision, three cases of `LateCommandTest`, and `HangupsTest` | They go by a request's arrival |
| `RaftFolderTest.alsoOneThatThisReleaseHasNeverOpened` | Replaced by `RefoundingTest` |
| `HistoryGapsTest`'s lagging bank | It is fed pages until it has caught up |
| The script `operator-snapshot-number-used-twice` | It runs `schedule --resume` before a bank cuts |
