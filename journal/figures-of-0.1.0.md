# The figures of release 0.1.0

These are from the solver before [regions](regions.md), over eleven builds. They are the baseline that it was measured against.
Today's are in [docs/figures.md](../docs/figures.md).

Every run here asks for the top 1,000 with 50 neighbors, over 40 float32 features unless the data set
has others. The [workloads](../docs/workloads.md) are synthetic. An MB is 10⁶ bytes.

Unless a section says otherwise, the machine is a virtual AMD EPYC (Zen 3) with 32 vCPUs, AVX2 but no
AVX-512, and 125 GiB, which runs all nodes and coordinators and nothing else, on Temurin 25. A figure
without a range is a single measurement.

## Many machines

![Time, disclosure and bytes as the data grows](growth.png)

Each node and coordinator has a virtual machine of its own with one core and 4 GiB, and each node
generates and loads 5 million records, with three copies. Between each bank and the coordinators the round
trip is 40 ms and two banks share 100 Mbit/s. The machines' speeds differ by up to a factor of two, and their
traffic passes through tunnels on the same core.

    aloof setup trial DIR --hosts FILE --features 40
    aloof node DIR/config/NAME.conf --data DATADIR      # or coordinator, on each machine
    aloof ingest --cluster DIR --bank BANK --generate planted --seed 57721 --banks 14 \
        --records $((14 * M * 5000000)) --slice I/M     # on machine I of a bank of M
    aloof run --cluster DIR --cold --json

No list of these sizes can be checked by pooling. The two `planted` sets were [audited](../docs/audit.md) on their
second night, with every planted record as a suspect.

### 4.2 billion records on 14 banks of 60 machines

The workload is `planted`. Starting the processes and loading took under five minutes. All runs of the first night
have one digest, on both builds.

| Run | Build | Seconds | Rounds | Disclosed | MB |
|---|---|---|---|---|---|
| Cold, a minute and a half after all processes restarted | `d803838` | **64.6** | 7 | 4,969 | 25.4 |
| Cold, the next two | `d803838` | 46.3, 45.8 | 7 | 4,969 | 25.3 |
| Cold, half a minute after the load, then two more | `63099c4` | 69.6, 50.4, 48.3 | 8 | 4,983 | 26.4 |
| Cold, the leading coordinator killed in mid-run | `63099c4` | 46.4 | 9 | 4,984 | 30.3 |
| Cold, a bank cut off for 60 s | `63099c4` | 115.4 | 8 | 4,983 | 26.6 |
| The next night, 2% in and out, before the last few of its 1,680 loads had ended | `d803838` | 39.8 | 7 | 4,971 | 25.3 |
| Once more, with those loads | `d803838` | 29.4 | 7 | 4,971 | 25.3 |
| That night cold, a machine destroyed in mid-run: the same digest | `d803838` | 46.4 | 7 | 4,971 | 25.3 |
| The audit of that list, which passed | `d803838` | 100.1 | 2 | 1,313 | 7.0 |

So a cold run takes under a minute on processes that have run before, and over a minute on fresh ones. The
next night misses its goal of 20 s. The limit is each bank's gateway, whose one core also serves a share of the
records: in the 29 s run, an average node computed for 2 s. The five busiest machines were all catalog members, at
43 to 55% of their core, where the median was 9%.

### One bank of 60 machines and 13 of four

560 million `planted` records (seed 86028) on 112 nodes, with no limit on bandwidth. The solver of the 840-machine runs and today's took
three turns each, every turn but the first on restarted processes. A turn is two cold runs of the first night's snapshot and a warm
run of the second's. Each night has one digest.

| Seconds | `d803838` | `58d8c99` twice, then `3462eaa` |
|---|---|---|
| First run | 31.4, 30.1, 30.9 | 25.1, 29.8, not recorded |
| Second cold run | 20.4, 28.4, 22.6 | 14.9, 21.7, 17.5 |
| Next night | 11.6, 16.3, 13.4 | 7.1, 7.3, 7.7 |
| Its rounds, records disclosed and MB | 7, 4,790, 24.6 | 5, 4,855, 22.3 |

An average node computes for 1.3 s of the next night, and the large bank's gateway for about 5 s. Nodes peak at
1,470 to 1,570 MiB. Today's solver has not run on 840 machines.

### 700 million records on 14 banks of 4 to 24 machines

There are 140 nodes, and the builds are from `726cd92` to `72f4761`.

| Workload | Seed | Cold runs, in order | Rounds | Disclosed | MB |
|---|---|---|---|---|---|
| `planted` | 3141 | 39.3, 22.2, 22.4 s | 7 | 4,652 | 23.9 |
| `cards` | 2718 | 25.7, 17.5, 16.9 s | 5 | 2,179 | 10.3 |
| `duplicates` | 1414 | 23.0, 15.4 s | 3 | 1,180 | 7.1 |
| `gauss` | 1618 | 414 s | 17 | 32,800 | 131.8 |

| Event, on `planted` | Seconds | List |
|---|---|---|
| The leading coordinator killed in mid-run | 25.6 | Same digest |
| A bank cut off for 60 s | 81.6 | Same digest |
| A machine of the largest bank destroyed in mid-run | 27.8 | Same digest |
| The next night, 2% in and out | 12.5 | |
| The audit | 96 | Passed |

### A slow bank

With 235 million `duplicates` records on 47 nodes (13 banks of 3 and one of 8, no limit on bandwidth, build `d803838`), a
cold run takes 9.9 s. With each node of the large bank stopped for 90 ms of every 100, it takes 110.7 s, of which 100 s is that bank's index and first
bounds. The digest and the 1,171 records disclosed are the same.

## 28 million records on 14 banks of 2 nodes

    ./aloof bench cards --seed 55817 --steps cold,cold,cold,next,warm

Commit `54d9728` and `d803838`'s solver took three turns each, on fresh processes and with equal digests. The host was busy,
most of all in the first turn. A first run follows the load at once, which cuts the nodes' rehearsal short, so it also pays for compiling
the solver in 28 JVMs.

| Workload | Build | First run | Later cold runs | Next night | Rounds | Disclosed | MB |
|---|---|---|---|---|---|---|---|
| `cards` | `54d9728` | 5.5, 5.0, 5.6 s | 2.9 to 4.3 s | 1.22, 1.01, 0.97 s | 4 | 2,079 | 10.2 |
| `cards` | `d803838` | 6.6, 7.7, 7.6 s | 3.7 to 6.2 s | 2.2, 2.3, 1.9 s | 4 | 2,079 | 9.8 |
| `planted` | `54d9728` | 9.1, 7.1, 7.9 s | 4.9 to 7.5 s | 3.2, 2.3, 2.0 s | 6 | 4,330 | 23.3 |
| `planted` | `d803838` | 10.0, 11.0, 11.6 s | 5.5 to 7.6 s | 4.8, 3.9, 3.9 s | 6 | 4,329 | 22.4 |

The next night takes 32 to 33% of its turn's fastest cold run on `cards`, and 41 to 47% on `planted`. On a quiet Zen 5 machine (seed 71993) it takes
0.95 s against 2.67, or 36%, and 1.86 s against 4.21, or 44%.

The other workloads are single first runs with the default cap. `duplicates` and `gauss` are from `54d9728` on Zen 5, and the others but `uniform`
from `63099c4`.

| Workload | Seed | Outcome | Rounds | Disclosed | MB |
|---|---|---|---|---|---|
| `duplicates` | 26833 | 6.4 s, and 1.2 s the next night | 3 | 1,197 | 7.3 |
| `tiny-bank` | 68227 | 7.3 s | 4 | 1,955 | 9.2 |
| `segments` | 903511 | 8.7 s | 5 | 3,457 | 18.5 |
| `gauss` | 26833 | 34.8 s, and 11.3 s the next night | 15 | 23,902 | 97.3 |
| `one-hot` | 495323 | 60.6 s | 19 | 55,341 | 207.9 |
| `timestamp` | 826649 | Incomplete after 56.4 s, naming the feature that rules the distance | 12 | 15,779 | 95.9 |
| `uniform` | 730114 | 442 s on 32 busy vCPUs of Zen 5, and equal to the pooled list | 120 | 878,391 | 3,400 |

`cards` discloses 2,030 to 2,130 records, which is within 1% of the best possible order of disclosure. Every workload discloses fewer
records than bounds from home alone would force out; [the journal](fewest-disclosures.md) has both measurements.

On `54d9728`, the next night's lists of `cards`, `planted`, `gauss` and `duplicates` at this size equal, bit for bit, those of an independent
program that scores the pooled files. So did the lists of `segments` and `tiny-bank` on `d803838`.

Three alternations on `cards` with seed 480127, each on fresh processes, all with the same digest on the first night:

| Build and run | Seconds | Disclosed | MB |
|---|---|---|---|
| `first-working`, classic | 96.3 (on a contended host), 74.3, 77.7 | 20,663 to 20,681 | 114 |
| `d803838`, first run | 7.2, 6.9, 7.4 | 2,089 | 9.8 |
| Its second and third | 2.7 to 3.6 | 2,089 | 9.8 |

And three on `planted` with seed 40961, where all finished runs have one digest:

| Build and run | Seconds | Disclosed | MB |
|---|---|---|---|
| `first-working`, classic | Unfinished at a deadline of 150. Its other two turns gave no result, for a cause that we didn't find | 32,000 by then | 174 by then |
| `af2dc4c`, classic with batches of 1,000 | 180, 162, 181 | 38,677 | 211 |
| `af2dc4c`, first run | 5.2, 5.7, 5.7 | 4,460 | 23.9 |
| Its second | 4.1, 3.9, 3.9 | 4,460 | 23.9 |

Other runs of the classic method, one each:

| Workload | Seed | Build | Batch | Seconds | Rounds | Disclosed | MB |
|---|---|---|---|---|---|---|---|
| `cards` | 230959 | `first-working`, on fresh processes | 1,000 | 103 | 21 | 20,767 | 114 |
| `cards` | 48211 | `first-working`, on fresh processes | 1,000 | 79 and 98 (two runs) | 20 | 19,354 | 106 |
| `cards` | 48211 | `17dc0cf` or before | 300 | 92 | 68 | 20,301 | 114 |
| `cards` | 48211 | `17dc0cf` or before | 1,000 | 73 | 20 | 19,289 | 106 |
| `cards` | 561207 | `b30a6ac` | 2,500 | 85 | 9 | 19,817 | 109 |
| `planted`, next night | 70393 | `17dc0cf` or before | 1,000 | 160 | 39 | 38,376 | 210 |
| `planted` | 884113 | `b30a6ac` | 2,500 | 193 | 19 | 44,431 | 241 |

In those alternations, the ladder's slowest first run is 10 times faster than the fastest classic run on `cards`, and 28 times on `planted`. Its
later cold runs are 20 and 39 times faster. It discloses about a ninth as many records.

## More nodes on one machine

    ./aloof bench cards --nodes 10 --records 28000000 --seed 230959 --steps cold,cold,cold

| Banks × nodes | First run | Later runs | Disclosed | MB | Digest |
|---|---|---|---|---|---|
| 14 × 2 | 7.2 s | 3.2, 2.9, 2.8 s | 2,113 | 10.0 | `3b3232f5` |
| 14 × 10 | 8.0 s | 4.6, 4.3 s | 2,113 | 10.1 | `3b3232f5` |

## Five million records a node

    ./aloof bench cards --banks 2 --nodes 3 --records 30000000 --seed 26833 --steps cold,cold,cold,next

The cost model is a one-process prototype of the ladder with no storage, network, rounding margins
or ties. It is not in this repository. It counts only the CPU time of one worker thread a node, where `CPU/M`
counts whole processes that keep all vCPUs busy. These are from commit `54d9728` on 32 vCPUs of Zen 5, in turns with the model: three
for `cards` and one for `gauss`.

| Workload | Step | Seconds | CPU/M | Cost model | Peak MiB | Own MiB |
|---|---|---|---|---|---|---|
| `cards` | First run | 3.5 to 3.6 | 1.96 to 2.08 | | 1,701 | 760 |
| `cards` | Later cold runs | 2.2 to 2.6 | 1.62 to 1.82 | 1.94 to 2.05 | 1,701 | 730 |
| `cards` | Next night | 0.80 to 0.93 | 0.27 to 0.31 | | 1,751 | 800 |
| `gauss` | First run | 15.6 | 12.1 | | 1,841 | 872 |
| `gauss` | A later cold run | 11.6 | 9.5 | 6.5 | 1,841 | 872 |
| `gauss` | Next night | 6.6 | 4.9 | | 1,913 | 875 |

So `cards` takes a little less CPU than the model, and `gauss` half as much again. On the Zen 3 machine (commit `2b93e58`, single runs), `gauss` takes
16.3 against the model's 16.2, and 10.7 with one thread a node like the model.

## Fifty million records on a node

One node with `cards` has one core of a busy Zen 4 machine. The large one is in a memory cgroup of 4 GiB,
which counts the page cache, and its files are dropped from that cache first.
[The journal](larger-than-memory.md) has the method.

| Records | Files | Cold runs |
|---|---|---|
| 5 million | In memory | 5.0 to 5.2 s, with a peak of 1,426 MiB |
| 5 million | On disk | 8.5 s |
| 50 million | On disk | 71, 64 s |

Ten times the records take 8 times as long when both are read from disk, and 12 to 14 times as long as
a small node with everything in memory.

## Disclosure on smaller and harder data

    ./aloof bench cards --nodes 1 --records 2000000 --seed 31607 --steps cold,classic --out DIR

All have 14 banks of one node, and are single runs. Every committed list of the ladder equals, bit for
bit, that of an independent program that scores the pooled files. Several clusters shared the machine, so
no times are given. `cover` (10 features) and `kdd99` (38) are public data sets, loaded with `aloof ingest`.
Figures marked † are from commit `17dc0cf` or before, some with three nodes a bank. Those marked ‡ are from
`SolverProfile`, which runs the solver in one JVM, and were not checked by pooling.

| Data | Records | Seed | Cap | Ladder: disclosed | MB | Classic: disclosed | MB |
|---|---|---|---|---|---|---|---|
| `cards` | 2,000,000 | 31607 | default | 2,091 | 10 | 14,126 | 77 |
| `planted` | 2,000,000 | 74209 | default | 4,280 | 22 | 19,029 | 103 |
| `duplicates` | 2,000,000 | 58031 | default | 1,198 | 7 | 2,200 | 11 |
| `gauss` | 280,000 | 12983 | raised | 16,244 | 84 | 51,652 † | 201 † |
| `uniform` | 280,000 | | raised | 64,301 † | 318 † | 88,335 † | 345 † |
| `cover` | 286,048 | | default | 27,377 | 94 | 56,281 † | 118 † |
| `kdd99` | 494,021 | | default | 3,297 | 18 | 12,002 | 46 |
| `segments` | 1,000,000 | 66103 | default | 3,738 | 20 | | |
| `tiny-bank` | 1,000,000 | 20749 | default | 2,365 | 12 | | |
| `one-hot` | 1,000,000 | 93257 | default | 32,799 | 137 | | |
| `timestamp` | 1,000,000 | 47581 | default | incomplete after 10,952 | 67 | | |
| `timestamp` | 1,000,000 | | raised | 250,766 ‡ | 1,095 ‡ | | |
| `uniform` | 1,000,000 | 85199 | default | incomplete after 13,146 | 63 | | |
| `uniform` | 1,000,000 | | raised | 147,292 ‡ | 629 ‡ | | |

At a million records the default caps add up to 100,000, fewer than either incomplete run needs, and
each names its cause. With raised caps both commit, `timestamp` in 200 s and `uniform` in 101 s on 8 vCPUs of Zen 4.

## Against pooled tools

    ./aloof bench cards --nodes 1 --records 200000 --seed 39113 --steps cold,cold,cold --out DIR

The other tools get the pooled files and the same 32 vCPUs, and score every record. scikit-learn 1.9
runs `NearestNeighbors(n_neighbors=50, n_jobs=-1).fit(x).kneighbors()` on data in memory. Its
thousandth score agrees to eight digits. The other tools' times are for files of another seed, and
`aloof`'s figures on 8 vCPUs are from commit `17dc0cf` or before.

| Records | aloof, first run | Later runs | scikit-learn | ELKI 0.8.0, `ParallelKNNWeightOutlier` |
|---|---|---|---|---|
| 50,000 | 7.5 s | 1.6, 1.5 s | 0.9 s | No result: a worker thread threw an exception |
| 200,000 | 7.7 s | 1.5, 1.4 s | 9.1 s | Stopped after 45 s |
| 500,000, on 8 vCPUs | 11.7 s | 4.2, 4.3 s | Stopped after 90 s | Stopped after 110 s |

On 8 vCPUs of a busy Zen 4 machine, ELKI's serial `KNNWeightOutlier` with its defaults takes 9.2 s for
10,000 records, and its thousandth score equals ours to the bit. `aloof` takes 2.6 s there (10.5 s on a
first run). At 50,000 records ELKI was stopped after 150 s, and `aloof` takes 3.1 to 3.9 s.

## The distance kernel

`aloof.kernel.KernelBenchmark` is a JMH benchmark, compiled by `mvn -Pchecks test-compile`. It
includes decoding the index's blocks. The reference loops scan plain float32 arrays.

| Kernel, on one vCPU | Billion distances a second |
|---|---|
| Vector API, AVX2 | 0.70 and 0.76, each ± 0.35 or less |
| Plain twin | 0.032 |
| Reference loop, subtract and square | 0.70 to 0.74 |
| Reference loop, dot product | 1.00 to 1.03 |

On a busy Zen 4 machine with AVX-512, in two alternating runs, the kernel does 1.01 and 0.95 (0.82 and
0.94 when held to AVX2). The reference loops do 0.81 and 0.96, and 1.25 and 1.27, and a scalar one 0.036.

A 16-bit sieve rules rows out before the float32 pass measures them (`sieveWidest` and `sieveAvx2` in the
benchmark). These are the best of 150 alternating passes on a busy Zen 4 machine, for 256 queries, in billions
of distances a second:

| Pass | AVX-512 | AVX2 |
|---|---|---|
| Float32 | 1.21 to 1.30 | 0.98 to 1.08 |
| Sieve | 1.97 to 2.15 | 1.48 to 1.56 |

## Loading and storage

    ./aloof test -Dtest=LoadBenchmark -Drecords=16000000

One bank of three fresh nodes, with three copies. The large loads time the whole command.

| Load | Result | On 32 vCPUs of Zen 4 |
|---|---|---|
| Parquet, 16 million records | 890,000 a second | 1,306,000 |
| CSV, 8 million records | 557,000 a second | 629,000 |
| 100 rows, 1,000 times: median, 99th percentile | 46 ms, 78 ms | 42 ms, 69 ms |

[`StoreBenchmark`](../docs/storage.md) on 5 million rows with 2% deleted, in three turns:

| Operation | Result |
|---|---|
| Scan | 7.0 to 8.9 GB/s |
| Read a random row | 260 to 420 ns |
| Look up a random id | 410 to 510 ns |
| Find the deleted rows | 75 to 130 ms |

## Failures

    taskset -c 0-15 ./aloof test -Dtest=RecoveryBenchmark -Drepeats=1 -Daway=10 -Drecords=3000000

Three banks of five nodes, where an undisturbed run takes 2.3 to 3.5 s. Every run gave the same list.
Other benchmarks ran on the other 16 vCPUs.

| Who fails | Added to a run: killed | Paused | Longest wait of a load: killed | Paused |
|---|---|---|---|---|
| A node | 0.0 s | 3.2 s | 0.2 s | 4.5 s |
| A bank's leader | 3.9 s | 4.5 s | 1.6 s | 5.1 s |
| The leading coordinator | 1.7 s | 4.3 s | | |
| A whole bank, for 10 s | 10 + 9.4 s | 10 + 3.9 s | | |

## Readers

    ./aloof test -Dtest=ReadersBenchmark -Dseconds=7

200 readers, 170 of them at one gateway, each asking twice a second. The readers, the gateways and
the runs of 12 million records share the same 32 vCPUs.

| Request | While | Median | 99th percentile |
|---|---|---|---|
| The list | Idle | 1.9 ms | 5.8 ms |
| The list | Cold runs, back to back | 3.4 ms | 131 ms |
| The page's rows | Cold runs, back to back | 5.3 ms | 171 ms |
| The list, without pauses (9,600 a second) | Cold runs, back to back | 4.2 ms | 241 ms |
| The list | All coordinators are down | 0.9 ms | 2.4 ms |

That table was measured with the serial collector, whose pauses reach 350 ms while a cold run builds its
index. A node with several cores uses G1. With it, in one smaller trial on a busy Zen 4 machine
(`-Dbanks=2 -Drecords=6000000`), the 99th percentile during runs is 57 ms for the list and 160 ms for the
page's rows.
