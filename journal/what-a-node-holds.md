# What a node holds

## The problem

[Fifty banks in waves](fifty-banks-in-waves.md), on machines of one core and 4 GiB, left three puzzles. A node's own memory grew from 1.4 to 1.8 GB, and then all paged. Help for a slow node made the longest tail.
And 6 s passed before a run's first wave, where the limit is about 1. **The first was the collector's rule, and the other two were one bug.**

Nothing on the one host ran under a limit on memory. So the sizes are measured there, and the paging is known only from trials on machines.

## The heap

One bank of one node with 20 million `payments`, under the launcher's flags and told that it had one core and 4 GiB. Three small banks sent it candidates, for a top 5,000 and own lists of 2,000. Single runs.

We suspected ended runs' state, direct buffers and malloc's arenas. Heap dumps between nights had nothing of a run, and all outside the heap was 190 MB from first to last. These are the dumps' MB:

| Live between nights | 20 million, alone | 2 million, in a bank of four | That times 12.5, with the fringe's limit |
|---|---|---|---|
| Prints of ids, in a bank also for the second holder's partitions | 81 | 16 | 200 |
| The fringe | 168 | 19 | 170 |
| The filter of ids | 48 | 5 | 60 |
| The indexes' tables, masks and fresh rows | About 95 | About 16 | 200 |
| Proofs, which grow with the candidates and shrink with the bank | 115 | 12 | Not known |

So a full node lives on 600 MB or more. **`MaxHeapFreeRatio=50` let the serial collector keep as much again,** and a page that was touched once stays resident. A build touches 1.4 GB.
Twice 600 and 190 is the trial's 1.4 GB. Its 1.8 came after a cold run, and would be 800 live. We didn't dump such a node, so that is inferred.

Now `HeapTrimmer` sets the ratio before each collection, to keep only the slack of a night. A ratio of 0 would have each night fault its slack in again, from a full page cache. We didn't try that. G1 grows by the same ratios, and is left alone. `HeapTrimmerTest` holds a heap of 600 MiB to that.

| Anonymous MB | Before | After |
|---|---|---|
| After the first build, with 300 to 330 live | 914 | 627 |
| After three nights' runs | 1,200; 1,261; 1,263 | 1,118; 1,219; 1,139 |
| In the rests after the last two | 1,262; 1,265 | 1,020; 1,059 |

The solver changed between the two, and the later nights had about 70 MB less live. A night's peak is still the trimmer's ceiling of 30% of the heap, or 1.17 GB with the rest, while under 760 MB are live.

A second index could also keep the fringe that its searches had built, for good. That goes now when the index leaves the memory. We found it by reading, and only a test shows it.

## Help, and the opening

In the trial's profiles of night 5, 183 of 225 nodes had opened their indexes within 2 s of the request, and the last after 5. **Of the 22 last, 20 were in banks that had just asked for help.** In 52 other nodes the opening's calls took 0.3 CPU seconds.
The gateway remembers its laggards from the last night, and asked for help before its first other call. A helper counted the indexes that the run had asked for, which were none yet. So it always had room, fetched the second index, and added the day to it, while all banks waited for its own.

| Change | Why |
|---|---|
| The own index always counts | The bug |
| Together they may take 44% of the memory, not half | On night 3 the own took about 34%. By their reads, helpers at 40% had under 500 major faults, at 43% about 10,000, and at 45% or more 18,000 to 83,000. The smaller heap should move that edge by 4 points |
| No help for a laggard until the bank has opened, [since replaced](#on-500-machines) | All banks wait for that |
| A run helps a tenth of a bank at most, not a third | With a node of the bank of 40 lost, ever other nodes became the slowest, and 16 were helped. Its wave of 38 s came then, on heaps of 1.8 GB |

Tests show the first and the third. None was timed by itself.
**So in a bank of three such machines, a slow node keeps its exact searches, and sets the pace of all.** We expected the same in banks of four, but on the machines their second indexes just fitted.

What is left of the opening, on the node of 20 million when the run comes at once after its load: 0.41 CPU seconds for the index, 0.26 of them to add the day, and 0.34 for the check of the proofs.
A bank that ends its load 2 s before the last has added the day by then.

We didn't lock the index in memory. A build's heap beside it and a loader would then exceed 4 GiB, and the kernel would kill the node.

## On 500 machines

With those changes, at `b0ec7467`, in banks of 221 down to 4, after a first load and its builds. Each is half; 90%; the most, of single nights.

| | Anonymous MB of a machine, with its loader's 330 or so | Major faults |
|---|---|---|
| Night 2 | 1,374; 1,482; 1,583 | 34; 539; 65,569 |
| Night 3 | 1,473; 1,524; 1,591 | 43; 260; 18,610 |

The last trial had about 1,750 with a loader on night 3, and 2,150 on night 5, on the three machines that we looked at. But help still did harm, in two ways that we had missed:

- The bank of 221 asked for help for 20 nodes as soon as it had opened. So the helpers opened their second indexes during the check of the proofs, which all banks wait for too, and which then took 3.5 s. A node's exact searches took about 2 s in all.
  **Now help is asked for only once a laggard has delayed the run's exact searches by what help costs,** which is put at a quarter of a stand-in's build.
- A dozen of its nodes read 0.8 to 1 GB, as for two second indexes. Each of a night's lists granted room by itself, which we take for the cause. Runs that overlap now share the count.

Neither was timed. A cold run of night 3 still paged, with 135,000 major faults on the median node and up to 1.8 GB of its own. On the two nodes that we looked at, most came late, while the day's list scored all that had left before, and not after the build.

## Failures, on real processes

A bank of four with 6 or 8 million `payments`, a bank of one and three coordinators, all on three shared cores with no delay between them. Each line is one night with new data, and each fault lasted to its end.
**Each had the digests of a rerun after the recovery.** Nights differ, and those marked * sent up to twice the records for the full list.

| Seconds | A fault about 2 s into the lists: the day's; the full list | A fault 0.2 s into the load: the load; both lists |
|---|---|---|
| None, twice | 11.1; 9.3 and 7.4; 8.2 | 1.0; 8.6 and 0.8; 7.7 |
| A paused node | 15.5; 21.6* | 6.5, at the peak; 8.4 |
| A killed node | 8.7; 9.5 | 0.8; 12.7* |
| A paused leading gateway | 13.2; 12.7 | 7.1; 9.8 |
| A killed leading gateway | 10.2; 12.9* | 1.0; 9.7 |
| A paused leading coordinator | 12.4; 6.7 | 3.1; 8.3* |
| A killed leading coordinator | 7.9; 4.2 | 0.9; 5.9 |

So noticing and taking over cost 1 to 6 s, and we changed nothing there. The paused node's full list is the one figure over 10 s more, and has no undisturbed twin.
The rest of the trial's 23 s for a paused coordinator grows with the night: its `failover` was 5.4 s, and the new hub then opened the run again and repeated the probes of all open candidates.

With one of the four killed for good, seven nights 90 s apart took 8.3, 10.0, 4.7, 5.0, 4.0, 5.3 and 6.5 s. Its partitions had three copies again after the second, and a cold run gave the last one's digests.
At full size, each of the three would then hold an index of 45% of its memory.

## Left

- No night with machines at half speed was timed again.
- A node that is away has its second indexes opened whether they fit or not, and 2 s of silence are enough.
- A second holder's prints of ids, 100 MB, serve only its background.
