# Warming up on the index alone

## The problem

With [the index on disk](stored-index.md), a night's work took a node about 1.5 CPU-seconds, and 7 to 9 on a fresh JVM. The compilers' log
put about half of that in compiling: 556 methods in the optimizing compiler, and 2,900 in the first. The [rehearsal](first-run.md) hid
it, but took 17 s, and needed a whole consortium's classes.

The machine was a busy Zen 5, and each process had one vCPU.

## Options

Two banks of one node with 5 million `cards` records each, a list of 100, a stored index and no remembered neighbors. The run came
35 to 45 s after the restart. Two turns each, in the node's CPU-seconds:

| | Before the run | The run |
|---|---|---|
| Nothing | 9.2, 7.5 | 8.1, 8.3 |
| The ahead-of-time cache, trained on two runs | 6.9, 5.4 | 8.2, 7.0 |
| The rehearsal | 26.0, 25.4 | 2.8, 2.5 |
| **Building and searching an index of 200,000 records** | 17.0, 15.0 | 3.1, 2.5 |
| That, and the cache | 13.7, 14.8 | 2.3, 3.4 |

We had hoped that the cache's method profiles would replace the rehearsal. But JDK 25 caches no compiled code, which is most of the cost, and with the
incubating vector module it reports that it can't archive the module graph. What remains is 2 s of class loading, for a file of 85 MB that needs a
running consortium to train on.

Short commands have no vector module. On one core, in seconds of wall time, three alternations:

| | No cache | Cache | Dynamic class archive |
|---|---|---|---|
| `ingest` of 50,000 rows | 4.0 to 4.4 | 3.0 to 3.3 | 3.0 to 3.5 |
| `run` | 3.1 to 3.6 | 2.1 to 2.5 | |

The cache of `ingest` serves `run` as well. Training adds 10 s to one command, or to every build, and the archive adds 4. The launcher does neither, since a
command that runs once a night on a fresh release would lose more than it gains. [The manual](../docs/configuration.md#the-jvm-and-the-log) has the two flags.

## The compiler's flags

`NightProfile`, in CPU-seconds. Each row ran beside the launcher's flags.

| Change | First run, against the launcher's | Second cold run after it |
|---|---|---|
| No flags at all | 11.8 against 9.1 | 5.1 against 4.0 |
| The JVM's thresholds | 9.8 and 9.4 against 8.6 and 9.0 | 4.0 and 4.1 against 3.8 and 3.7 |
| The JVM's inlining | 10.4 against 9.1 | 5.5 against 4.0 |
| Kernels may be inlined | 9.7 against 9.1 | 4.0 against 4.0 |
| Five times lower thresholds for the kernel | 7.5 and 8.2 against 8.6 and 9.0 | 3.5 against 3.8 and 3.7 |
| Compiling in the foreground | 6.6 and 7.0 against 7.0 and 9.2 | |
| Fewer loop optimizations, or no unrolling | Within the noise | |

All stay. The lower thresholds were not taken: the gain is inside the warm-up, and [compiling the kernel too early](many-cores.md) once boxed its vectors for good.
Two flags must name classes, so a test now checks that those exist.

## The collector's flags

One node of 5 million records, resident MiB without mapped files.

| Change | Result |
|---|---|
| No `HeapTrimmer`, one core | 760 against 559 after the first run, and the same CPU. It stays |
| None of G1's sizing flags and no first heap size, four cores | 763 and 586 after a restart, against 338 and 378; up to 90 more after runs. They stay |
| G1's four flags for mixed collections | Removed, by reasoning: they served garbage among a kept index's blocks, which are now in files |
