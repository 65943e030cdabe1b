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
16-way forks, and stored as its offset from its cell's center. A scale for each record means that one far
record costs its cell nothing. Centering also makes the dot-product form safe, which halves the arithmetic.

A decoded position is within about 1% of the record's distance from the center. We guessed that this would
raise disclosure. It can't: a record's last rung at home is exact, so the looseness only costs work.

Building takes 0.19 to 0.55 core-seconds per million records with compiled code on an idle core, by
processor and neighbor noise. Exact distances come from the stored rows, so each row has its own checksum.

## Sorting rows by radius replaced the bounding boxes

Heavy tails give every cell a few far members, so a ball around the cell prunes little. We order a cell's
rows from the outside in, and keep a reach for each block of 32. An outlier's search leaves most cells after
one block. The same order gives the two cheapest bounds, from the innermost rows: in many dimensions they
are everyone's nearest on average. We did not build boxes; a sum on paper said that for 32 rows of 40
features a box is looser than the shell.

## What the profile showed

| Change | Before | After |
|---|---|---|
| Touch each cache line of a tile before decoding it (1 query) | 0.09 G distances/s | 0.13 |
| The same, 8 queries | 0.40 | 0.64 |
| 64-byte object alignment, no range checks, no inlining of kernels, no tiered compilation | 1.0 to 1.7 with 1,000 queries | within that noise; none kept |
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
