# A node on many cores

## The problem

With 5 million `cards` records a node, a cold run cost 1.0 to 1.2 core-seconds a million (CPU/M) on a few cores.
With six such nodes on 32 vCPUs it cost about 3, and 4.5 on fresh processes, against the cost model's 2.1 to 2.7. Nodes
also peaked at about 2 GiB on `cards`, and at 2,410 MiB on `gauss`.

We suspected spinning threads, G1's workers, and page faults from a heap that shrinks and grows. Those were small.
Most of the waste was code that the JVM had compiled badly or not yet, multiplied by the threads that ran it.

Unless stated, a figure is one run of two such nodes on 10 vCPUs of a busy Zen 5 machine, each told that it had 21
or 32 cores. That machine's speed drifted by up to a half, so compare only within a table.

    ALOOF_JAVA_OPTS=-XX:ActiveProcessorCount=21 ./aloof bench cards --banks 2 --nodes 1 --records 10000000 --steps cold,cold,cold

## The result

Three alternations on a quiet machine of 32 vCPUs, with medians and equal digests. The later commit also has other
changes to the solver, and lacks the last collector settings below. The cost model took 2.06 and 2.70 CPU/M there.

    ./aloof bench cards --banks 2 --nodes 3 --records 30000000 --steps cold,cold,cold,next --seed 4471

| Commit | CPU/M: first run | Second | Third | Peak MiB, the next night included |
|---|---|---|---|---|
| `5349b53` | 4.54 | 3.36 | 2.91 | 2,021 |
| `f11611f` | 2.25 | 2.20 | 1.69 | 1,834 |

## Vectors were boxed for good

The collector's log gave it away: a cold run allocated over 3 GB to build an index of 0.3. An allocation profile
showed `largestGap` and `sumUnder` making an object of every vector, in optimized code, in every run.

The launcher [raises the optimizing compiler's thresholds](jvm-settings.md) twentyfold, except for the kernel. But the
JVM trusts a method's profile only from a share of those thresholds. So the kernel was compiled while the Vector API's own
methods had no trusted profile. A loop-carried vector has no exact type without one, so `most.max(x)` stayed a real call.
`SolverProfile` runs with default thresholds, and never showed it. The index's code had the high thresholds too. Some
of it was still in the profiling tier in the third run, where all threads write to the same counters.

| Setting | CPU/M, third run |
|---|---|
| As it was | 1.54 and 1.69 |
| Usual thresholds for `index`, `model` and `Piece` | 1.52, in the fourth run |
| That, and `ProfileMaturityPercentage=1`, which restores the usual number of calls | 1.05 and 1.13 |

## Threads made a first run dearer

On one core, uncompiled code costs a first run about 0.7 CPU/M. With 21 threads it cost 7: they all run the slow
code while the one compiler thread waits for a core among them. A finished [rehearsal](first-run.md) avoids that, but a run
that follows a short load cuts it off.

`ThreadScheduler` now gives each kind of parallel task only the caller's thread at first. Without a rehearsal:

| One thread for | CPU/M | Seconds |
|---|---|---|
| No time | 8.14 | 8.9 |
| The first 0.3 s of that task's work | 2.94 | 4.9 |
| The first 0.8 s of its work | 1.98 | 5.0 |
| 0.6 s after its first use | 2.75 | |
| 1.2 s after its first use | 2.07 | |

Counting working time (`2f1dad7`) keeps a short task on one thread for many runs, so the wait is now a second from the first
use. The price is a few seconds, once, on a large machine that has not rehearsed. Four compiler threads in place of two gave
3.2 CPU/M against 7.5, with rehearsals cut off at different points. Watching the compiler's activity was only reasoned about: it also
compiles gRPC for many runs, and would hold those back.

## Less inlining

The usual thresholds made compiling over a third of a run's CPU at half a million records a node. One compilation
of the recursive `Trainer.grow` took 633 ms. Four nodes of a million records:

| Inlining limits: hot bytecode, compiled size | Compilers' CPU s, runs 1 to 3 | CPU/M, runs 1 to 3 |
|---|---|---|
| The JVM's: 325, 2,500 | 7.0, 2.7, 1.7 | 4.67, 2.27, 1.85 |
| 100, 1,000, no recursion (kept) | 4.0, 0.9, 1.0 | 3.41, 1.67, 1.67 |
| 50, 500, and less deep | 3.7, 0.8, 0.7 | 3.28, 1.77, 1.77 |

`Lanes` is inlined by command, so nothing is boxed, also with AVX2. `classic` took 31.2 CPU/M before and 31.5 after.

## Routing by boughs

Each worker used to keep a part-filled block for every cell, and followed the tree's own pointers. Now the tree is cut into
boughs whose tables fit a core's cache. Rows wait at a bough in each worker, and all workers fill the same blocks.
With six nodes on 32 busy vCPUs, the third run went from 1.69 to 1.17 CPU/M, the collector's part from 9.8 to 4.0 s, and the
peak from 1,970 to 1,807 MiB. An earlier version shared the waiting rows too, under a lock. Its figures were not kept.

## Memory

The mapped pieces take 840 to 900 MiB, and the index 290.

| Finding | Change | Effect |
|---|---|---|
| About one cold run in four built its index beside the dropped one | Collect until it is gone, at most three times | `cards` stayed at 1,733 MiB for twelve runs. It had reached 1,890 to 2,010 |
| gRPC keeps buffers in two arenas a core | Two arenas in all | Direct memory fell from about 150 to 75 MB |
| Searches' garbage lies among the index's blocks, in regions too full for G1 to collect | Collect fuller regions, sooner and in fewer pauses | `gauss` with 32 cores, through the next night: from 2,159 to 1,944 MiB, for about 3% more CPU |
| A local cluster gave each of six nodes 21 threads | Ten | With six: 1.06 CPU/M against 1.25, 115 MiB less, and no slower |

We first blamed a stray reference for the dropped index, and then thought that two collections would do. Our reading now is that
G1 counts whatever its first pause copies as live, and a young object that points to the index is copied twice.

Smaller free ratios alone did not lower the peak. Four collector threads saved little.

## What a run's fixed cost is made of

A next night on 4 banks of 2 nodes with a million records each took 480 ms. There is no polling delay in it.

| Part | ms |
|---|---|
| Each bank copies the history and pins the snapshot | 20 |
| A node finds its dead rows and brings its index up to date | 85 to 105 |
| The disclosure log | 10 to 25 a round |
| The ledger's saves | 20 in all |
| Certificates | 5 |
| Searches, and waiting for the slowest bank | The rest |

About a fifth of the nodes' samples are in the interpreter and stubs, and a quarter in the compilers. None of these was kept:

| Tried | CPU/M of the next night, against the same build without it |
|---|---|
| First-tier compiles six times sooner | 0.82 against 0.81 |
| The first tier without profiles while the compiler is busy | 0.80 against 0.81 |
| Usual thresholds for `solve` and the messages | 0.92 against 0.81 |
| Sixteen more warm runs in the rehearsal | 0.37 against 0.36 |
| Masking dead rows on all cores, at 5 million records | 0.26 against 0.20, and no sooner |
