# Tests that were loose, blind or flaky

A model had read the tests of 0.5.0 and listed 25 weaknesses. Other models took them up. "Earlier" means that it was mended before this table was made.

| | Weakness | Outcome |
|---|---|---|
| T1 | `BackupTest` once met a restored bank that committed nothing | [Open](bugs/lone-member-commits-nothing-after-restore.md). Reading found no cause, and no full run of CI has shown it since |
| T2 | One seed guarded a dropped pin | Mended. `UncutSnapshotTest` fails without [the fix](bugs/restore-drops-pin-of-uncut-snapshot.md) |
| T3 | Any rollback excused a stop at a cap or the allowance | Mended: the cap [earlier](leads-about-nights.md#the-simulations-count-of-caps), and now the allowance. After a loss both count a record each time that it was logged, which errs in the product's favor. A lost log excuses only a run that began before the loss |
| T4 | Empty machines with a bank's configs link for it | Stays. Before a bank's first link nothing tells them from it. `FirstLinkTest` requires that no list commits, and that the bank then takes its place |
| T5 | A loss excused runs for the rest of a seed | Mended. "Has lost data" needs a bank that was behind during the request, "has left" one that was out during it, and "no longer has snapshot" a loss or removal since that snapshot began |
| T6 | A short retention excused every refusal | Mended. The refusal must say that the snapshot is retired or in use, and that must be possible by its name, its age or its runs |
| T7 | Planted guards were caught by luck | Mended, [below](#scenes-in-place-of-luck) |
| T8 | No seed restored the ledger under load | Earlier: `Trial.Kind.RESTORES`, with 6 seeds in CI. 23 more passed today, and 104 of the runbooks |
| T9 | No seed had five banks | Earlier: that kind has up to seven |
| T10 | Fresh seeds may fail CI | Stays, since that is how they find bugs. [Today's sweep](#the-sweep) found none in the product. A rare event that a test requires now gets up to five turns of seeds in every kind |
| T11 | A cold rerun of a warm night is not tested at its cap | Stays. `--cold` uses no proofs, so it needs records that the night didn't |
| T12 | `ForecastTest` let a run spend its cap | Earlier: a run that is out of time may disclose a quarter of its cap. A small top is [a known bug](bugs/solve-small-top-has-no-forecast.md) |
| T13 | `LimitWatch` believed the bank's log | Earlier: `CapCount` |
| T14 | A dead leader's batch could grow | Earlier: no successor may ask for further records |
| T15 | No test had a low floor on a small heap | Earlier: `LowFloorTest` |
| T16 | A failover could lose any number of bytes | Earlier: `CoordinatorTest.aFailureOfBothEndsLosesNoBytesFromBeforeItsLastSecond` |
| T17 | Nothing required that the newer checks ran | Mended in `SimulationTest` and the long `HistoryCheckTest` |
| T18 | Any loss excused a missing own list | Mended: only a loss since the run began |
| T19 | Conflicts and refusals for too few older records always passed | Mended. A conflict needs a possible change of the same ids, an expiry or an ended undo. `RefusalRules` counts the older records that no expiry can have removed. `CheckerTest` shows both, but no real history has had such a refusal yet |
| T20 | Scores could fail for good after a failover | Mended. Every third seed ends with a score and an explanation that must be answered. "No longer waits" needs a running copy of that very bank |
| T21 | Most planted bugs were only compiled | Partly. Six more now have a scene, both missing syncs among them. The small cells passed 150 seeds by hand. The other bugs, most of the cap's among them, are still only compiled, and the two switches of `SimRaft` are on only in directed tests |
| T22 | `BacktestTest` compacts before its night | Stays. Holders tidy a file under one version, each in its own time, so their bytes may rightly differ under a bundle. By reading, a backtest can't reach them: `BankNode` gives it a store in memory |
| T23 | One late row could fetch the whole table | Mended. `SettledRangeCases.byDefaultALateRowIsFoundWithoutFetchingTheTable` has the old table and the old 25th, on PostgreSQL and MariaDB. A source that can't be summed is still fetched whole |
| T24 | Four tests had failed under load, and CI runs more JVMs a core | Partly. `OldMemberTest` failed again, and [its cause](bugs/test-old-member-skips-the-runbook.md) is mended. The three others have not, so there was nothing to trace. The number of JVMs is unchanged |
| T25 | Nothing showed that damaged stamps revive no record | Mended in one process: `OtherDatabaseTest.damagedStampsReviveNoRecord` |

## Scenes in place of luck

In four runs of CI, a missing guard was first caught as late as seed 818 of 2,000, and a missing fence at 235 of 600. The two tests took 15 to 18 minutes on eight threads and 3 to 6 on sixteen.

Each of those eight bugs now has a `Scene`, which asserts nothing itself, so it still shows that the simulation's rules see the bug. All 14 staged bugs failed in 5 of 5 seeds, and the class takes about two minutes on one thread.
The scenes no longer show that random seeds reach these moments. `SimulationTest` still requires their marks, and `.ci/simulate planted` runs the bugs on random seeds.

Three scenes missed their bug at first. A late load was overtaken anyway, since the members had just started. The two others needed a minute's wait, we suppose for a link to close and for a drill to dial again.

The other planted bugs stay on random seeds. In those four runs the latest was caught at seed 43 of 300. The wave's bug ran exactly 40 seeds, and now stops at its first failure among 200, which was seed 4.

## The sweep

With the narrower rules, 150 plain seeds ran in order. From 150 to 1,165 we then picked about 900 small trials of all four kinds, the plain ones for a loss, a change of members or scores. Nine failed, for three causes, and each was a gap in a new rule:

| Seeds | Showed | Why the product is right |
|---|---|---|
| 94 | A write with an etag met a conflict, though its ids had not changed | A feed had passed over rows since, and the bank keeps no trace of which |
| 346, 358 and five more with schemas | An explanation in the calm was refused, since records didn't fit | The bank had missed a change of schema. Only these two were run again |
| 836 with schemas | A bank declined a schema that it had once had | It had left, returned and then lost its catalog, so it asks its auditors again. The message's "took effect while it was no member" is not exact there |

The final rules then passed all of CI's seeds: 640 plain, 40 with schemas, 40 of the runbooks, 6 of restores, 200 with small waves and 100 with small windows. So did 240 fresh plain ones from 5,000, and 150 with small cells.

A bank's "has not agreed" now needs a schema that took effect while it was out, or such a return and loss, and no consent of its auditors that still stands.
