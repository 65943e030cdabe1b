# The JVM's settings: memory and start-up

All figures are single runs on a shared 32-core machine with a load average of 25 to 80. They rank
the options, and are too high as absolute CPU times.

## Memory

A node with 5 million records must stay under 2 GiB. Its mapped pieces take 870 MB of that, and its
live heap about 300 MB. One node, told that it had one core and 4 GiB, loaded `cards` and made
three cold runs:

| Collector | Peak resident, MB | Node's CPU, s | Longest pause, ms |
|---|---|---|---|
| Serial, young generation of 64 MB | 2,896, rising 340 a run | 52.9 | 159 |
| G1 with 2 MB regions | 2,209 | 52.0 | 84 |
| G1, tuned to keep the heap small | 2,229 | 57.6 | 176 |
| Serial with `HeapTrimmer` | 1,723, level | 49.0 | 207 |

The wrong guess was that the serial collector collects its old generation before growing it. On JDK
25 it grew to 1.9 GB without one such collection. The parallel collector did the same. On a 4 GiB
machine the dead indexes would evict the pieces from the page cache, and in a local cluster each
node would head for 32 GB.

`HeapTrimmer` asks for a collection when the heap is 224 MB, or a quarter, above its last live size (at first
320 MB, or half). The index is primitive arrays, so these took 50 to 190 ms, and at most 0.7 s with an index of
3 GB. A node that drops a large index collects at once, while there is little to move.

## Where a node's CPU goes

Nodes used 3.3 to 4.3 CPU-seconds for a million records where the solver alone used 1.35, and we suspected the
collector, page faults, checksums and TLS. A profile of a node's sixth run, with 5 million records on one core,
acquitted them: 86% of the CPU was in the solver's threads, 7% in the collector, and copying and checking stored
rows took 3%. On fresh processes the difference is [code that is not yet compiled](first-run.md).

## Two collectors

Readers' 99th percentile during runs missed 100 ms. `ReadersBenchmark` with 2 banks of 3 nodes and 6 million
records, on 10 vCPUs, one run each:

| Setting | The list, p99 | The page's rows, p99 |
|---|---|---|
| Serial | 127 ms | 181 ms |
| Serial, computing threads at niceness 10 | 109 ms | 240 ms |
| Parallel, 4 threads | 104 ms | 161 ms |
| G1, as now set | 57 ms | 160 ms |

The serial and parallel collectors stop for 100 to 200 ms at each full collection. A young generation of 24 MB made
it worse (288 against 130 ms, on 6 vCPUs).

But G1 as first tried was slow and large. Each pair of rows below is two banks of one cluster in the same runs, with
5 million records a node, so both suffer the same noise.

| Collector | CPU/M, runs 2 to 4 | Of that, the solver's threads | Peak MiB |
|---|---|---|---|
| Serial | 1.48, 1.53, 1.39 | 1.22, 1.33, 1.20 | 1,673 |
| G1, young generation of 64 MB | 1.79, 1.91, 1.69 | 1.49, 1.66, 1.45 | 2,207 |
| Serial, a later build | 1.57, 1.49, 1.34 | 1.25, 1.22, 1.13 | 1,619 |
| G1 without loop safepoints, growing only on need | 1.58, 1.59, 1.45 | 1.24, 1.27, 1.16 | 1,678 |

We had rejected G1 on the first pair. The clue was that the solver's own threads were slower, although they store
almost no references. Choosing G1 also turns on safepoint checks in counted loops, and the kernel's loops are short.

On one core G1 still collected for 0.2 to 0.4 CPU/M against 0.08, and ZGC for 0.3 to 0.4. A node with Shenandoah
gave no result, and we did not look for the cause. So the launcher names no collector, and the JVM picks serial on one core and G1 on more.

With G1 the peak crept up to 1,979 MiB in four runs while the heap could stay 70% free. At 30% it stayed at 1,806 for eight runs,
and trimming the native heap took off another 100. On `gauss` a node peaks at 1,852 MiB on one core, but at 2,310 on
ten (2,230 with the serial collector), where every worker has its own scratch space and promotes it.

[Later work](many-cores.md) brought that under 2 GiB.

## Start-up

The demo took 72 s on two cores. Nine processes had used 84 CPU-seconds by the time they were ready,
31 of them in the optimizing compiler.

| Nine processes | Until ready, CPU s | After a load and a run, CPU s | The run, s |
|---|---|---|---|
| Default tiers | 84 | 142 | 8.9 |
| No optimizing compiler | 49 | 225 | 41.6 |
| Its thresholds 20 times higher, except in the kernel | 72 | 115 | 8.9 |

Servers use the last. Short commands have no vector code and do without the optimizing compiler. With
that, and with one node a bank and half the records on a small machine, the demo took 32 s on the same
two cores.

### The AOT cache was built and dropped

| `aloof snapshot` | CPU s | Wall s |
|---|---|---|
| No cache, both compilers | 4.2 | 2.0 |
| No cache, first compiler only | 2.7 | 1.9 |
| One cache for all commands, without linked classes | 2.3 | 1.6 |
| A cache trained on this command alone | 2.0 | 1.3 |

A cache with linked classes is tied to the module set, and only nodes have the vector module. The
shared cache needed a rehearsal of a whole consortium, added 13 s and 71 MB to every build, and saved
a sixth. A compiler flag saved more, for nothing.

## Builds under running processes

The JVM opens jars lazily, so replacing one breaks a running node later and far from the cause. The
launcher builds each state of the sources, known by its checksum, into a new folder, and deletes old
folders only when no process names them.
