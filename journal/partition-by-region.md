# Hashed partitions, or an index shuffled by region

## The problem

Ids are hashed to partitions, so each node holds a thin sample of its bank. A record's nearest neighbors are
spread over all nodes, the bounds from its own node are loose, and every search visits every node. If a node
held one region of the feature space, its own bounds would be nearly the bank's.

## What was built

`RegionTrial`, in `journal/trials.patch` of commit 7d38d32 (a patch on 1daf681), runs the production solver
in one JVM on three layouts of the same records:

- **Hashed**: every node is a sample.
- **1 region a node**: k-means on 50,000 records of the bank.
- **8 regions a node**: eight times the centers, dealt largest first to the emptiest node.

With regions, a probe goes to the nearest node and then to the next three, with twice the cells. Exact searches
still ask every node. All layouts gave the same digest and disclosed the same number of records.

The runs have 2 banks of 20 nodes, with 200,000 records a node (`gauss`: 50,000), `top` 1,000 and cold indexes.
The **path** adds up, over a bank's steps, the slowest node of each step, and takes the slower bank. Times are
thread CPU, the median of two to four alternating warm runs. The machine was very busy (load 50 to 160 on 32
cores), so trust the distances, which hardly vary. They count queries against rows, not centers.

| Workload | Layout | Mean node, ms | Path, ms | Mean node, M distances | Path, M distances | Largest node / mean |
|---|---|---|---|---|---|---|
| `cards` | hashed | 785 | 869 | 420 | 464 | 1.00 |
| | 1 region | 528 | 1,039 | 233 | 512 | 2.16 |
| | 8 regions | 496 | 692 | 222 | 355 | 1.04 |
| `planted` | hashed | 1,116 | 1,295 | 619 | 697 | 1.00 |
| | 1 region | 549 | 1,105 | 265 | 538 | 2.14 |
| | 8 regions | 504 | 815 | 240 | 455 | 1.04 |
| `gauss` | hashed | 1,836 | 1,992 | 967 | 1,052 | 1.00 |
| | 1 region | 736 | 829 | 439 | 484 | 1.02 |
| | 8 regions | 847 | 973 | 543 | 609 | 1.03 |

Regions cut the total work by a third to 60%. Plain k-means gives most of that back on clustered data, since one
node gets twice its share of records. Packing evens out the records but not the outliers: the path is still 1.6 to
1.9 times the mean in distances. The surprise was `gauss`, which has no clusters and still gained.

## Most of the gap was our probing

Hashed nodes then probed 24 cells each, however many nodes there were. Probing only four nodes helped `cards`
(path 327 M) and hurt `planted` (762 M) and `gauss` (1,293 M). Meanwhile the solver changed to probe fewer cells
on each node when there are many (see the-ladder.md). The same trial on that solver, at commit 7d38d32, with
regions still probing 48 cells at home:

| Workload | Hashed: mean node, path | 8 regions: mean node, path |
|---|---|---|
| `cards` | 248 M, 276 M | 197 M, 324 M |
| `planted` | 358 M, 415 M | 217 M, 430 M |
| `gauss` | 692 M, 756 M | 519 M, 575 M |

On the clustered workloads the slowest node now does no less with regions than without.

## What the shuffle costs

- **Assigning** each record to one of 160 centers took 75 to 163 ms a node, which the tables leave out. That was a
  flat search; a tree would be quicker.
- **Moving**: 95% of the records change node, 32 MB a node here. By arithmetic, 5 million records are 0.8 GB out
  of and into every node: 0.6 s at 10 Gbit/s and 6.4 s at 1 Gbit/s, before TLS. Exact distances need the stored
  values, so the region's node must also keep that copy. A kept copy would need only each night's changes.
- **The gain shrinks with size.** A list of 1,000 in 4.2 billion leaves far fewer records open than 1,000 in 8
  million. With `top` 10, on the earlier solver, the path was 133 ms hashed and 105 ms by region on `cards`, and 303
  and 219 ms on `planted`. Assigning took 76 ms, about all of the gain or more, before a byte had moved.

## Failover

The first bank's busiest node was stopped half way through its steps, and four stand-ins took over. That bank's
path on the earlier solver, in M distances, without and with the failure:

| Workload | Hashed | 1 region | 8 regions |
|---|---|---|---|
| `cards` | 464, 496 | 512, 514 | 331, 333 |
| `planted` | 697, 831 | 538, 600 | 455, 465 |

This flatters regions, because the trial hands a stand-in its records for nothing. A hashed stand-in already has a
verified copy on its disk. A region's stand-in would need every node to find and resend its part of that region,
or every region to be shuffled to a second node. Neither was built.

## The choice

Hashed partitions stay. On clustered data regions no longer shorten the path, and they would add a second copy
of the data, a step that waits for every node, and a second proof that each record is covered exactly once.
They deserve another look for data like `gauss`, on a fast network. Nothing here was run on real machines or at
5 million records a node.
