# The night and its chores

It follows [a node's background](a-nodes-background.md).

## The problem

Fourteen chores each guessed whether a night was on, from five sets of timers: 20 s since a run's call, 1 s, a megabyte stored in 3 s, the catalog's newest pieces, and a minute of calm.
A chore that had begun went on. In [the bank of 222](a-bank-of-222.md), background work was 48% of a node's profile during a day's load, and the proofs' tidying alone 31%. Opening the indexes took 2 s on the median node and 16 s on the last.

The guesses also failed the other way. With nights 90 s apart the timers left hardly any time between them, so work piled up and fell due in a night. And some chores never ran while runs came every 20 s.

## Who says that a night is on

| Option | For | Against | |
|---|---|---|---|
| An entry in the catalog | One truth for a bank | Nodes of a bank of 222 hear of it up to 3.5 s later, and a gateway that dies never ends it | Not built |
| A flag in the heartbeats' answers | No Raft write | As late | Not built |
| The night's own calls, at each node | Never later than the work that it protects. No state to lose | A loader on the node's core reads its files for a second before its first call | **Chosen,** with one call from a waiting loader at the delivery |
| From when loaders get ready | They would get ready sooner | They do that one to two minutes ahead, so nights 90 s apart would have no rest, and every deadline would fall into one. A chore that gives way at once needs no notice | Not built |

`Night` has five stages. A night ends when the node has dropped its last run, and not 20 s later. Scores and explanations begin none.

## Deadlines, and no single queue

We first meant to run all chores from one queue on one thread. But a build takes 40 s and a compaction may wait for a slow machine, while proofs must be erased within a minute. So each keeps its thread, and all ask a `Deadline`.

A chore gives way by an exception, at a point where it holds no lock that a run needs. Pausing in place would keep its work, but also the slot's turn or one of the bank's few compaction tickets.
The time counts from the first refusal, and starts again only after a whole turn in a rest. So rests that are too short don't starve a long chore either.

The index's erasure used to strike five minutes after the pieces', wherever that fell. Now it takes the first rest from three minutes on, and strikes at five.

## What the machines showed

These are from a trial of 5.6 billion `payments` in 50 banks, on machines of one core and 4 GiB. Each figure is one night, and each night followed a restart.

**Some nodes had a bad index, and we had not suspected it:** four of the 16 that we looked at, which were no random sample. A node built its index after 30 s without writes, even while a load was open. The last first load can take longer than that, probably in its check. So a node of a bank of three indexed two loads, and added the third as fresh rows, just within the third that is allowed.
Tidying then split nearly every cell, and read its rows one by one from the disk.

| After the same night | CPU seconds of tidying | Read from the disk since the restart |
|---|---|---|
| Most nodes | About 3 | 1 to 1.5 GB |
| Those with such an index | 19 to 36, and not done | 8 to 15 GB |

That also pushed the index out of memory: the worst had 112,000 major faults in the night, and the median 218. We saw the split rows' reads, but inferred the partial build. It may be what kept single nodes busy for minutes in the earlier trials.
Now an open load holds a build off for three minutes, and an index that has grown by an eighth is built anew in a rest, beside the old one. A build reads the 4.5 GB once. The trial's later nights had rebuilt indexes, so **no first load on machines has tested this.**

| With the chores giving way, on 222 nodes: half; 90%; the most | The peak | The night after, with `Expiring` |
|---|---|---|
| CPU seconds in opening a run's shards | 0.38; 0.54; 1.06 | 0.27; 0.35; 0.57 |
| Seconds that each list spent in that, from samples 0.25 s apart | 1.0; 1.6; 8.0 | 0.6; 1.0; 3.4 |

Most nodes had added the day while they waited for the run, for 0.7 CPU seconds. The last ones were machines at half speed or less, which had not finished the work after their restart. In the peak's night one node was still building, and held the run up for 22 s.
In the bank of 40, chores took 1 to 2% of a core while it stored the day, and as much in the run. The proofs' join of ids no longer showed: a holder that doesn't answer for a partition now follows moved rows without knowing which are dead.

## One node

25 million `payments` in a bank of one, pinned to one core, with the launcher's flags and all data in memory. A night was four loads, an expiry, and the full and the day's top 6. The machine's load was up to 68 on 32 cores, so times vary by half. The builds did not alternate.

| Five nights 90 s apart | 1, after a restart | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| CPU seconds in the loads | 4.7 | 1.7 | 2.6 | 1.7 | 1.9 |
| In the run | 2.4 | 2.2 | 1.8 | 1.8 | 2.0 |
| In the rest, 3 of them for the fringe | 9.2 | 9.7 | 9.7 | 7.4 | 9.7 |
| Seconds until the indexes were open | 0.52 | 0.74 | 0.21 | 0.45 | 0.73 |

One night before the changes had taken 1.30 s for that. A cold run of both lists built one index, took 16 to 31 s, and gave the nights' digests.

| Change | Measured | Before | After |
|---|---|---|---|
| The heap is trimmed while the node is idle, and has twice the slack while it is busy | Full collections of 0.2 to 0.3 s in a run | One in the one night. With only the larger slack, 3 in 5 nights | None in 5 nights |
| The next expiry's rows are found in the rest | CPU seconds for a night's masks | 0.14 | 0.03, and 0.45 in the rest |
| The search for moved rows hashes in batches, and is warmed up | CPU seconds in the first night | 0.15 | 0.03 |
| The own index is tidied beside the one in use | What a night in the midst of it must redo | The masks and the fringe, 3 s | Nothing. Only a test shows it |
| A node that gains a partition starts from its old index | Rows indexed before it can answer | All | That partition's. Only a test shows it |

The larger slack takes up to 220 MB from the page cache. On machines with three runs at once, nodes held 1.8 GB and the median had 75,000 major faults. So it is now given only while the heap stays under 1 GB of 4. That was not timed again.
The foreseen expiry helps only if nothing else has died: a night with one correction scans all references, as before.

## Wrong guesses

- We lowered the heap's slack at rest so that a night begins with little garbage. While the index was tidied, that made a full collection every second, 6 s beside 8 s of work. An early one now comes at most every 15 s.
- Once overdue, proofs were saved every second again, as whole files on three machines. In a run of 115 s a node wrote 840 MB, over half of its writing CPU for proofs. They now wait 40 s anew after each time. That was not timed again.
- We meant to have nodes ask the catalog after each check, so as not to wait for a heartbeat. But each check already brings a node's view up to the loads before it, and the run's own opening asks. It would hide at most the half second between the last commit and the run, for several hundred more queries at the busiest moment. Not built.
- We suspected the index of the run on an old snapshot that stayed in its first wave for 240 s. We could not repeat it. On one node such a run opened in 4 s, most of it a join of all ids. Its lists each made their own index, and now share one. The cause is still unknown.

## Left

- A join of ids, a step of a compaction's plan and a full collection can't give way. They take 0.1 to 0.4 s, and a partition's first join after a start about 1 s.
- Each load still packs all fresh rows again, and the day's rows are indexed a second time when their slices are spread.
- A rebuild, or a fringe, that gives way starts again from nothing. After a restart or an erasure, a run may so have to build the fringe.
- Chores don't give way to a loader that is getting ready on the same core. Its priority is lower, so a long one can make it late.
