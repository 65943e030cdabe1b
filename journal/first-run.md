# A rehearsal before the first run

## The problem

A first run on fresh processes took 12 s where later ones took 3, at 14 banks of 2 nodes with a million
records each. The trials below use 4 such banks on 10 vCPUs of a busy machine, one run each.

| Run | Seconds | CPU/M: all | Solver's threads | Compilers |
|---|---|---|---|---|
| First | 7.3 | 8.6 | 5.5 | 1.9 |
| Second | 2.9 | 3.2 | 2.0 | 0.8 |
| Fourth | 2.1 | 2.3 | 1.5 | 0.3 |

So the compilers themselves are the smaller part. In a profile of a first run, half of all samples were in
interpreted or first-tier code, spread over dozens of methods. There the Vector API makes an object of every vector.

## Options

| Option | Result |
|---|---|
| Threads wait for the kernel's compilation (`BackgroundCompilation` off) | 7.7 s. We expected the most from this |
| That, with the kernel's loops not inlined and no vector bounds checks | 6.4 s, and no faster later. The checks stay |
| Ordinary compile thresholds for `index` and `store` | The rehearsal took 9.4 and 10.3 s, against 10.3 twice |
| The JVM's default thresholds everywhere | More compiling: on one core with 5 million records, 1.0, 0.4 and 0.2 CPU/M in three runs, against 0.7, 0.1 and 0.1 |
| An AOT cache with profiles | Reasoned about, not built. JDK 25 caches no compiled code, and [an earlier cache](jvm-settings.md) could not link classes |
| A rehearsal | **2.35 s**, then 2.1 and 1.9 |

## The rehearsal

`Rehearsal` joins the real solvers by plain calls, as two banks inside one process, and makes a cold run, a
next night and another cold run. `WarmUp` starts it once the store holds 400,000 records.

- **It uses the node's own records**, through the real pieces. The compiler drops branches that it has not seen,
  so we expected synthetic rows to be compiled for twice. That was not tried.
- **It takes uncommitted pieces too**, so it overlaps the first load. When a run follows a short load at once, it is
  cut short: `aloof bench` at 4 × 2 then took 5.1 s for the first run instead of 7.8, and 11.3 s for the load instead of 8.3.
- **It has no network, ledger or disclosure log of the bank's.** Nothing can leave, and its indexes are dropped.
- **Small clusters never reach it.** It costs about 10 CPU-seconds, where the first run above wasted about 6 on each
  node. That pays only because it happens while nobody waits.
- **A real run ends it**, by closing the rehearsal's own scheduler. A cap, a round limit and a minute bound it on hard data.

## What a small run costs

14 banks of 2 nodes with 50,000 records in all took 1.6 to 1.9 s on 9 vCPUs, once warm. We suspected the snapshot's
cut, Raft and polls. But only 15 to 30 ms lie outside the solver's rounds, and the ledger's writes take 20 to 50.
The rest is CPU: a bank makes about 55 calls to its nodes and 25 Raft sends in a run, gRPC and TLS take about a third
of the samples, and the compilers a fifth.

Three banks of one cluster each got other compiler settings for gRPC's code: thresholds ten times lower, the first
compiler without profiling, and earlier first-tier compiles. The threads that serve calls used 0.25, 0.20 and 0.23
CPU-seconds a run, against 0.28. The totals were 0.71, 0.75 and 0.67 against 0.76. None was kept.
A fixed flow-control window, which spares gRPC's tuning pings, was kept on reasoning alone: no gain showed above the noise.

On the next night, finding the dead rows was 8% of the nodes' samples, because all keys were hashed twice. Now the last
answer is kept, and only the new pieces' ids are joined with the old keys, in one pass.
