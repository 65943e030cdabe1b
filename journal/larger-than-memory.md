# Fifty million records in 4 GiB

## The problem

A node with 50 million records has 8.7 GB of pieces and an index of about 3 GB, so under 1 GB is left for the page
cache. It must finish in 15 times the time of 5 million. The earlier figure limited only the heap, and read all from memory.

Here the node had one core and a memory cgroup of 4 GiB, and its files were first dropped from the page cache. All
figures are single cold runs of `cards` on a busy machine, whose speed varied by up to two times.

## What was tried

| Step | Seconds | Of that, the index | Read from disk |
|---|---|---|---|
| Plain mapped files | Stopped after 90, still building | | 25.7 GB by then |
| Pieces advised as random, scans announce 16 chunks ahead, and the sample and exact searches announce rows | 150 | 97 | 11.4 GB |
| The index routes four rows for each cell at a time, and probes announce their rows | 90, 90 | 46, 49 | 11.1 GB |
| Other changes to the solver | 76, 83 | 45, 52 | 11.0 GB |
| A probe ranks only the cells of the nearest branches | 71, 64 | 48, 43 | |
| 5 million records, with that last build | 8.5 from the disk, then 5.0 to 5.2 | 4.4, then 2.1 | |

So the ratio is 8 when both read from the disk, and 12 to 14 against a small node that has everything in memory.

**Read-around.** This disk's read-ahead is 8 MB, and Linux applies it to every fault in a mapped file. Sampling rows for
the index's tree read whole pieces and threw them away. Advising the pieces as random ends that, but then each row waits
for the disk alone, and a scan would too. So `Piece` announces chunks ahead of a scan, and readers of single rows
announce them first (`Rows.expect`). An announcement is two system calls, so it is skipped for a piece that was in
memory when the run opened it.

**The index was slow for another reason.** We took its 97 s for the disk. The profile showed 6% in the system and
most of the rest in routing: with 4,096 rows in a batch, each of a large tree's lowest forks fetched its table for one row.
From memory, at 20 million records, in CPU-seconds a million:

| Rows in a batch | 4,096 | 2 a cell | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| Build | 1.19 | 0.74 | 0.60 | 0.57 | 0.82 | 0.70 |

**An out-of-memory error that misled us.** One trial died with a full heap. The run before it had been abandoned but not
cancelled, so it resumed, and the node built two indexes at once. Open runs now [share one](overlapping-runs.md).

## What is left

A quarter of the node's CPU is the system's: filling the page cache in 4 KB pages and reclaiming them. Reading scans
with direct I/O would spare that. It was reasoned about and not built.
