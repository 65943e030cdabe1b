# The first pass of the exact search

## The problem

On `gauss` an exact search skips next to nothing: each query is measured against all of a node's records.
Could early abandoning, rotated features or narrower arithmetic halve it?

## What was built

`ExactCapture` and `ExactTrial` are in `journal/trials.patch` of commit 7d38d32 (a patch on 1daf681). The first
records the exact searches that one node gets in a run of 14 banks of 2 nodes, with their real batches and
radii. The second replays them on one thread under each first pass, followed by float64 on the survivors.

| First pass | How it works |
|---|---|
| Today's | One byte a feature, decoded to float32 tiles that a batch of queries shares; dot products |
| Flat float32 | Subtract and square, 4 queries by 32 rows, with no cell skipped |
| Float32 | The same, skipping cells by today's rule, in tiles of 128 rows. So do all below |
| Abandoning | Stops when all 128 partial sums are over their radii, checked every 8 features |
| PCA, abandoning | The same on principal axes, the widest first |
| Own order | One query by 128 rows, taking the query's largest features first, checked every 4 from the 12th |
| 16-bit | Offsets from the cell's center, scaled to a norm of 150 so that a dot product fits a `short`; 32 lanes a vector |

All gave the same neighbor lists. Times are thread CPU in ms, the median of alternating passes after the first,
on an AMD EPYC with AVX-512. The machine was very busy (load over 100 on 32 cores), so only the ratios mean much;
they were steady from pass to pass. In brackets is the mean number of features summed, of 40.

| First pass | `gauss`, 125,000 records, 5,663 queries | `gauss`, 500,000, squared radii × 0.85 | `cards`, 250,000, 1,825 queries |
|---|---|---|---|
| Today's | 863 | 3,208 | 107 |
| Flat float32 | 1,350 | 5,381 | 886 |
| Float32 | 1,354 | 5,289 | 192 |
| Abandoning | 1,130 (37) | 3,916 (33) | 152 (36) |
| PCA, abandoning | 1,132 (37) | 3,870 (34) | 138 (29) |
| Own order | 1,054 (26) | 3,315 (20) | 98 (14) |
| PCA, own order | 1,066 (26) | 3,314 (20) | 107 (15) |
| 16-bit | 618 | 1,964 | 104 |

The middle column replays the same queries on a larger node with tighter radii, as a larger consortium would give.

## What it shows

- **Plain float32 is 1.6 times slower than today's pass** on `gauss`, and takes four times the bytes a feature.
- **Abandoning fails on wide vectors.** A loop can stop only when its last lane is out, which on `gauss` is after 33
  to 37 features. Rotation changes nothing there, since every direction is alike.
- **Each query's own order was the wrong guess.** An outlier's distance lies mostly in a few features, and taking those
  first did halve the features summed. But queries can no longer share a loaded row, and the time came out no better than today's.
- **On `cards` the cells do the work.** Today's search measures 53 M of 456 M pairs, and no first pass gained more than a tenth.
- **Only 16-bit integers win on `gauss`**: 1.4 to 1.6 times, although three to four times as many rows survive as
  with float32 (468,326 against 151,945 in the first column).

## The choice

Today's pass stays. Nothing halved the search. In the captured `gauss` run, exact searches were only about a
quarter of the nodes' elapsed time, and probes over half, so the 16-bit pass would save about a tenth of that run
and nothing on `cards`. The trial also flatters it: its shorts are ready-made, where the index would have to decode
them or double in size, and its margins are unproven. It would be a second kernel with its own error analysis.
It is the first thing to try if data without clusters comes to matter. It was not measured with AVX2.
