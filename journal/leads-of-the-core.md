# Leads about the solver and Raft

Models had read these in the code or seen them once, or had called these tests weak. Another model took each up. "By reading" means that nothing was run.

| Lead | Outcome |
|---|---|
| **The solver** | |
| A log in parts overdraws the credit | [Fixed](bugs/solve-log-in-parts-overdraws-credit.md) |
| A pass without guidance | [Fixed](bugs/solve-pass-without-guidance.md) |
| A pull of over 64 MiB | [Fixed](bugs/solve-pull-passes-the-largest-message.md) |
| Hints are kept by k, not by question | [Fixed](bugs/solve-equal-hints-leave-again.md) for equal records |
| An audit's rounds ignore `per-bank` | [Fixed](bugs/solve-audit-takes-a-round-a-record.md) |
| An idle run is dropped without its end | [Fixed](bugs/solve-idle-run-computes-on.md) |
| An anchor keeps an erased record | [Fixed earlier](bugs/anchor-keeps-erased-values.md) |
| No forecast for a small top | [Open](bugs/solve-small-top-has-no-forecast.md), with no safe fix: a bolder one gives up runs that fit |
| With 64 runs at once, the coordinators "don't lead" | Open. Seen once on an overloaded machine, and not tried again |
| Other orders of messages may stall a run after a failover | Open, and not shown in about 1,000 further seeds. By reading, a shard must start anew during the check that makes up for a late confirmation, and the old leader's confirmation must then reach it too. A bank that went on asking until its next pass would close that, and was not tried |
| A floor that is far too low has each night refused | Disproved for one node of 256 MB, with 600,000 records of 4 features and 400,000 of 16, whose scores had grown 64 times: `LowFloorTest` |
| An index on the heap is not counted | [Open](bugs/solve-heap-is-not-all-counted.md), and now shown. Counting it would refuse runs that now fit, unless a build could wait for room |
| A million candidates fill a small heap | [Open](bugs/solve-heap-is-not-all-counted.md), and not tried again. A node counts them and refuses the run, but its count errs low. The coordinator has no limit. The manual gives the size |
| Groups that go first late leave members without a proof | Open, and not tried. It showed only under a change that was taken back, and no list is wrong |
| After a change of schema a run can't ask for earlier candidates | No fault, by reading. Distances differ, so it is a first run, and goes on the next night if it meets a cap |
| Five questions age their own proofs | Disproved by reading: `ProofTable.aged` counts newer snapshots, not runs |
| A negative zero that an earlier release logged is new once more | No fix. The log has only a digest, the error counts a record too often and never too seldom, and it happens once |
| Each run walks a month of history | No fault, by an earlier reading: it costs only time. Not measured |
| A slow disk holds up an undo | No fault, by reading. An undo waits for a node that answers. One whose disk hangs [leaves the network](bugs/history-hung-disk-on-one-node-delays-every-load.md), and the next holder is asked |
| `ThirtyNightsTest` found "no sound copy" | [Fixed earlier](storage-compaction.md#a-loss-that-was-none). That it was the same race stays inferred, since those runs left no stack |
| **Raft** | |
| RATIS-2719 and RATIS-2731 | [Fixed](bugs/raft-log-hangs-as-it-closes.md) |
| RATIS-2902 | [Fixed](bugs/raft-snapshot-drops-waiting-writes.md) |
| RATIS-2761 | [Fixed earlier](bugs/raft-candidate-votes-twice.md) |
| One full disk stops the elections | [Fixed earlier](bugs/spec-full-disk-election-never-resumes.md) |
| A wiped follower's old acknowledgement counts | [Disproved earlier](seat-transfer.md#what-is-left): it counts, and that is safe |
| The leader crashes after a retirement | [Fixed earlier](bugs/chase-leader-crash-after-retire-stops-bank.md) |
| A move drops a committed load | [Fixed earlier](bugs/move-drops-a-committed-load.md) |
| With one of five down, a slow leader stays | [Fixed earlier](bugs/disks-five-with-one-down-keep-unreachable-leader.md) |
| The scrub reads the page cache | [Fixed earlier](bugs/raft-scrub-reads-the-page-cache.md) |
| Two lost members of five keep their seats | [Open](bugs/raft-two-lost-of-five-keep-their-seats.md) |
| **Load** | |
| A snapshot copies all verdicts three times | [Fixed](bugs/raft-snapshot-copies-the-state.md) for writes and scrubs |
| Nine open lists start a storm of fetches | [Fixed earlier](bugs/strain-fifth-list-starts-search-storm.md) |
| Mappings at the kernel's real limit | [Fixed earlier](bugs/strain-pieces-use-up-mappings.md), and still not run at that limit |
| Heap grows with snapshots times partitions | [Open](bugs/solve-heap-is-not-all-counted.md). Each piece still takes a few KB, and the limit of 10,000 snapshots is the only bound |
| Eight questions of top 100,000 fill a gateway | Changed earlier: a group's runs take turns. Not run again |
| 60 machines with many loaders and faults, an upload near 1 GiB, huge folders and rows | Not run |
| **Tests** | |
| Kernels and index at each width, with and without FMA, with dead rows | They existed: `EveryProcessorTest`, `KernelArithmeticTest` and `DeadRowsTest` |
| Any machine lost at any step of a handover | Added: `HandoverStepsTest` has 60 cases in groups of three and five, beside `SeatTransferTest`. All passed at once |
| Seed 7200074 | [It had its test](bugs/deposed-gateway-hides-its-bank-from-a-rebuild.md) |
| A dropped pin is guarded by one seed | Added: `UncutSnapshotTest`. It fails without the fix. Two earlier forms did not: the pin must be made by emptied machines whose loss was accepted |
| A dead leader's batch may grow by its open credit | Stricter: `ScenarioTest` also requires that no successor asks for further records |
| A failover may lose any number of bytes | Added: `CoordinatorTest.aFailureOfBothEndsLosesNoBytesFromBeforeItsLastSecond` |
| A run that is out of time may disclose most of its records | Stricter: `ForecastTest` allows a quarter of the cap, and about a tenth leaves. Its data stays at 72,000, since a small run ends before its pace is known |
| No test has a low floor on a small heap | Added: `LowFloorTest` |
| No test has a full page of vouchers | Added, and [fixed](bugs/solve-page-of-vouchers-has-no-bound.md) |
| Nothing requires that the newer checks ran | [Now required](loose-tests.md) |
| Planted guards are caught by chance | [Each has a scene](loose-tests.md#scenes-in-place-of-luck) |
| Most planted bugs and the small cells are only compiled | Six more have a scene. The rest need up to hundreds of seeds each |
| A cold rerun of a warm night is not tested at its cap | No safe fix. `--cold` uses no proofs, so it needs records that the night didn't |
| `BacktestTest` compacts before its night | Open, and not tried. Holders tidy their proofs each in its own time, so their files can't be compared under a bundle |
| By default one late row fetches the whole table | Fixed in 0.5.0 by [settled ranges](settled-ranges.md): only the late row's range travels. A text feature without `--decimal` still has all rows read |
