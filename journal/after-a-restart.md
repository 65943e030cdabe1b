# The first night after a restart

## The problem

On 144 one-core machines a night took 2 to 4 s on `cards` and 6 s on `planted`, but 10 to 13 s and 28 s after all processes had restarted,
in spite of the [warm-up](warm-up.md). The goal is 8 s.

The trials used one busy Zen 5 machine, on which the same work varies by a third. Each node had one vCPU, and the coordinators shared a fifth.
The **deep** cluster had banks of 3 and 1 nodes, with 5 million records a node. The **wide** one had 30 nodes of 300,000 `planted` records,
of which three were restarted and measured.

## Where the time goes

The deep cluster did not reproduce it: a first run took 2.7 s against 1.1. The real machines' CPU traces showed what it lacked.

| Cause | Evidence |
|---|---|
| The start is long | A real node used 14 to 41 CPU-seconds before the run, and most of those in the bank of 60 over 30. Here it is 16 to 24, of which the compilers take a third |
| The transport is cold | Real nodes used about 2 s for a first `cards` run in small banks, and 5 in the large one. In the wide cluster, half of the 600 methods that a first run had compiled at the third tier were Netty's and gRPC's |
| Records are not in memory | A node's files take 3.4 GB, so 4 GiB can't keep them all. With the page cache dropped, advice and reads of scattered rows took 1.5 s of a node's first run. We did not measure how much a real machine had lost |
| The bank's own probes are forgotten | 1,800 probes and 0.43 s a node. Their notes stay off the disk, for privacy |
| One gateway | The 14 s for opening the indexes seem to be one machine's: the large bank's first gateway was busy from its start through that phase, and no other node was. We did not find why. A whole build after a compaction would fit |

## Results

Three alternations, in seconds of wall time. Both builds gave the same digest for the unchanged snapshot, and each last night had a cold run's.

| Deep cluster | Before | After |
|---|---|---|
| `planted`, a night after a restart with an empty page cache | 4.1 to 5.1 | 3.2 to 3.5 |
| `planted`, unchanged, after a restart | 2.7 to 3.0 | 2.0 to 2.7 |
| The median node's CPU for that | 2.2 to 2.4 | 1.5 to 1.7 |
| `planted`, unchanged, the run after that | 1.2 to 1.4 | 0.9 to 1.2 |
| `cards`, a night after a restart (four) | 1.8 to 2.5 | 1.5 to 2.6 |

## Options

| Option | Its own effect | Kept |
|---|---|---|
| Fetch and map a node's own records in the background | With an empty page cache, a first run's system time fell from 1.0 to 1.4 s to 0.15, and its major faults from 6,000 to none | Yes |
| 1,600 empty calls to the node itself | Wide: a first run took 1.1 to 1.7 CPU-seconds, and 1.2 to 2.0 on the nodes beside them. The start takes up to 1 s more | Yes |
| Reuse the masks of an index whose live records are the same | The phase `indexes` of an unchanged snapshot took 0.1 to 0.2 s against 0.2 | Yes |
| A rehearsal with 12 nodes and a list of 300 | 3 s more at the start, and a first run of 1.4 CPU-seconds against 1.2 | No |
| Wait for the kernel's compilation | One trial showed 2 s less at the start, and we committed it (db46f9c). Eight starts each then gave 18.6 against 18.1, and five cores no gain either | No |
| Ordinary thresholds for the solver and the messages | The optimizing compiler took 0.3 to 0.4 s of a third run, against 0.1 to 0.2 | No |
| Low thresholds for gRPC, and 6,400 empty calls | The second to fourth runs took 0.9 to 1.4 CPU-seconds against 0.7 to 1.0 | No |
| gRPC without profiling, by a compiler directive | 2.5 s more at the start, and no gain | No |
| Compiler threads at niceness 8 | The start took 27 to 30 CPU-seconds against 15 to 25, and no run was faster | No |
| Later first-tier compiles, or less inlining there | 0.7 s less compiling at the start, and 0.3 s less in all | No |
| Index files in pages of 2 MB | In a C program, a scattered block's copy took 342 ns against 402. Touching it ahead gained nothing | No |

The rejected options had one trial each, unless a number is given. The ahead-of-time cache was [not tried again](warm-up.md).

## What an ordinary night costs

We expected page faults behind the 23% in `Paging.checkLastRead`. Here it is the copy out of the mapping, waiting for memory, and faults are under a twentieth of it.

| Of a `planted` night's 1.5 to 2 CPU-seconds | Why | Not built |
|---|---|---|
| 0.5 to 1.3 s in about seven exact searches | Each is for 2 to 40 new points, yet reads up to the whole index, since a cell's radius rules little out. From files that takes twice as long as from the heap | Fewer batches, or a radius each for a cell's main subspace and the rest |
| 0.3 to 0.5 s in the compilers | They still work in the third run | |
| 0.3 to 0.7 s of probes after each new base | Other cells leave other records open, so 7,000 of 22,000 have no remembered neighbors. We first took this for a loss in the restart | A climb in the background, down to the last cut-off |

## A power loss

Reusing the masks changed a simulated test's random draws, and a power loss then left no index. The blocks' contents were synced before the
manifest's rename, but their names only after it. It could cost a run a whole build, and never an answer.
