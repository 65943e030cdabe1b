# An index of one byte a feature, built in one pass

## The problem

In the cost model, building the cells was the largest item: 3.7 of 7.0 core-seconds per million `cards`
records on our machine, and the process spent 86 of its 295 CPU seconds in the kernel, which we put down to
fresh pages. It copies every record as float32, level by level. A float32 copy also can't meet the memory
target: 50 million records are 8 GB, and the node has 4 GiB.

## Options

| Option | Bytes a record | Passes over the records | Built |
|---|---|---|---|
| Float32 copy, split level by level (the cost model) | 165 | one a level | as the model |
| References only; scan the stored rows | 8 | one, then every scan is a gather | no |
| Bytes scaled to each cell's range | 44 | two, since the range comes first | no |
| Bytes with a scale for each record | 52 | one | yes |

We chose the last. The tree is trained on a 2.3% sample first, so each record is read once, routed through
16-way forks (8-way with AVX2), and stored as its offset from its cell's center. A scale for each record means that one far
record costs its cell nothing. Centering also makes the dot-product form safe, which halves the arithmetic.

A decoded position is within about 0.55% of the record's distance from the center. We guessed that this would
raise disclosure. It can't: a record's last rung at home is exact, so the looseness only costs work.

Building takes 0.19 to 0.55 core-seconds per million records with compiled code on an idle core, by
processor and neighbor noise. Exact distances come from the stored rows, so each row has its own checksum.

## A measured error for each row

At first each row was charged the worst case, half a step in every feature, which is 1.7 times the usual error.
On `gauss` the looseness decides how many records climb. The encoder now sums the squared errors in the same
reduction as the norm, and keeps the result in the low byte of the scale, so a record still takes 52 bytes. Building
took no longer that we could measure (296 ms for a million `cards` records, against 295). On 3 million `gauss`
records, those that needed a probe fell from 611,000 to 513,000.

A cell's bounds also charged every neighbor the largest error among hundreds of rows, and averaged in the few rows
found beyond k. They now take the mean error of the rows used, and subtract the surplus rows at the rim. That took
another 15% off the records that need a probe (110,000 to 94,000, for the top 100 of 3 million).

## Sorting rows by radius replaced the bounding boxes

Heavy tails give every cell a few far members, so a ball around the cell prunes little. We order a cell's
rows from the outside in, and keep a reach for each block of 32. An outlier's search leaves most cells after
one block. The same order gives the two cheapest bounds, from the innermost rows: in many dimensions they
are everyone's nearest on average. We did not build boxes; a sum on paper said that for 32 rows of 40
features a box is looser than the shell.

## Probes take stretches of many cells

A probe used to scan its nearest cells whole. On paper, the inner quarter of a `gauss` cell holds about 60% of a
query's neighbors in it, while a `cards` outlier's neighbors are outer rows. One rule covers both. A stretch of 256
rows at radius r, in a cell at distance o, is ranked by o² + r² - 2 c o r: the squared distance to a row at a
neighbor's usual cosine c. A probe takes the best stretches of three times as many cells.

The table gives the mean bound on the 51st distance, for 16,000 isolated queries on a million records and four
cells' worth of rows (`SearchProfile`). The cosine is in deviations of a random one, 1 / sqrt(features).

| Choice | `gauss` | `cards` | `planted` |
|---|---|---|---|
| Whole cells | 6.851 | 3.077 | 2.856 |
| Stretches, cosine 3 | 6.688 | 3.126 | 2.915 |
| Cosine 4 | 6.692 | 3.085 | 2.885 |
| Cosine 4.4 (chosen) | 6.700 | 3.073 | 2.875 |
| Cosine 5 | 6.741 | 3.060 | 2.862 |
| Cosine 4, among six times the cells | 6.687 | 3.087 | 2.888 |

We had set the cosine at 3 from the `gauss` arithmetic, which made the other two worse. Such a probe takes up to a
third longer on `gauss`, but on 6 million records 38% fewer climbed past it. Whole `cards` runs took the same CPU, and
`planted` runs about 5% less. Stretches of 128 rows were no tighter, and slower for deep probes.

Ranking the centers was the other cost: 13 µs a query at 5 million records, and growing with the node. Four queries
now share each load of the centers. From 8,192 cells on, only the cells of the nearest small subtrees are ranked. At
25 million `cards` records that took the first probing rung from 0.14 to 0.08 core-seconds per million, and 1% more
records climbed past it. Since [all cores share one batch](gauss-rungs.md), each query ranks the cells of its own nearest
subtrees, in any index where those are under half of all.

## The build did not get cheaper

Routing is about 40% of it. At 5 million records a row passes 4.3 forks, the last often with two children.

| Tried | Result |
|---|---|
| Touch the rows, the forks' tables or the open blocks ahead of use | No gain from any |
| Forks twice as wide, with 4 rows at once for 8 | 5 to 10% slower; bounds 0.3 to 0.8% tighter. Not kept |
| No split under 2.5 cells' worth, for 1.5 | About 20% faster in one noisy pair. Not kept: with wide forks, even 2 loosened `planted` bounds by 1% |
| Twice the samples for each cell | About 20% slower; `gauss` bounds 0.1% tighter. Not kept |
| 192 samples for each center of a fork, for 48 | Cost within the noise; `planted` bounds 1% tighter, `gauss` 0.1%. Kept |

## What the profile showed

| Change | Before | After |
|---|---|---|
| Touch each cache line of a tile before decoding it (1 query) | 0.09 G distances/s | 0.13 |
| The same, 8 queries | 0.40 | 0.64 |
| 64-byte object alignment, no range checks, no inlining of kernels, no tiered compilation | 1.0 to 1.7 with 1,000 queries | within that noise; only the ban on inlining came back, for [another reason](exact-rung.md) |
| Cells of 512 or 256 records, on `planted` | 2.54 core-s per million | 2.62, 2.74; not kept |

Our first guess for the slow scans was unaligned loads. It was memory latency: a scan for few queries chases
a pointer to each block, and the kernel's long loop keeps few misses in flight.

We also replaced each query's heap by a buffer thinned by vector counting, and made probes scan outward so
that the radius shrinks at once. Both went in together with other changes on a busy machine, and we have no
clean figure for either.

## What went wrong: a "missing" code

A review tried every tenth record with one feature set to a code. With 9,999,999 a run on 200,000 records
went from 1 s to 18 s, and with 999,999,999 it did not end in 170 s. Rounding to float32 moves such a record
by up to 32, its neighbors are 10 away, so no bound held and each was measured against the whole group. A
cell that is tight for its distance from the origin now keeps a float64 center, and its records and queries
are centered before they are rounded. A test asserts that such a group is settled on its nodes.

## The first run is slow

Vector API code is tens of times slower until it is compiled. A fresh process spends about 3.5 core-seconds
on that, once. Compiling in the foreground, lower thresholds and no inlining each made the first run on one
core no better (5.8 s before; 5.8 to 7.3 s after). A warm-up at start would only move the cost, and would
slow every test cluster, so there is none.
