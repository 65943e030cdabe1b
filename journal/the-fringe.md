# The fringe

## The problem

A node's searches for a night took 5.6 CPU seconds in ideal batches, and a prototype with an index of its own 1.9. The aim was half. An outlier's ball reached [thousands of cells](outlier-searches.md) for their outermost rows alone.
**The aim is missed:** the night takes about two thirds on `payments`, and a little over half in small batches.

## The benchmark

`SearchNight DIR payments 25000000` takes one node, a day after its index was built, through `HomeBounds` and `ShardSearches` under the launcher's flags. It bounds 250,000 arrivals, of which 1% stay open, and answers 30,000 probes of 5 cells, 70,000 of 2 and 18,000 exact searches.
Its queries are the most isolated 1.2% of a sample, so they lie nearer the bulk than the prototype's.

Times are one thread's CPU seconds on a Zen 5, as medians of three. Its 32 vCPUs had a load of 50 to 150, which doubled them and moved them by a fifth. The two sides of a pair ran at the same time unless stated. The old side has the index of `e47247a2`.

| Old; new | `payments`, 25 million | `cards`, 10 million | `niches`, 5 million | `payments` with AVX2, in turn |
|---|---|---|---|---|
| Bounds | 1.44; 1.47 | 0.45; 0.47 | 0.32; 0.43 | 1.90; 2.29 |
| Probes at home | 1.77; 1.35 | 1.22; 1.19 | 0.83; 0.81 | 3.05; 1.85 |
| Probes from abroad | 2.17; 1.02 | 1.30; 1.22 | 0.83; 0.81 | 2.66; 1.56 |
| Exact searches | 5.33; 3.04 | 2.22; 1.54 | 4.84; 2.20 | 11.4; 4.5 |
| **The night, 4,000 a batch** | **10.7; 6.9** | **5.2; 4.4** | **6.8; 4.3** | **19.1; 10.2** |
| **250 a batch** | **18.6; 10.3** | **9.1; 7.5** | **10.2; 6.4** | |
| Thousands found at home | 339; 325 | 560; 553 | 429; 425 | 329; 320 |
| And abroad | 22; 60 | 29; 28 | 48; 85 | 33; 57 |

Exact searches found the same number of records. The new side of `niches` ran later, and is the only one with the judge's last change.
A fringe of 2.5 million rows takes 4 s to build, and each snapshot's split 0.1 s. Neither is in the table. Nor is compiling: a fresh process's first bounds take about 0.7 s more than they did.

## The design

The stored index is unchanged. The tenth of the rows that lie farthest from their centers are copied to the heap as 64 bins a feature, in a k-d order, with a box for each 64 rows and each 4,096. A row also keeps its 52 bytes of code, since the prototype's probes lost a fifth of their finds on bins alone and its floats would take 400 MB.

## Each idea by itself

| Idea, on `payments` | Without; with | Kept |
|---|---|---|
| The query's most unusual features first | Exact 6.08; 2.26 | Yes |
| Probes in the order of their tiles | Abroad 2.73; 2.13. At home 3.04; 2.66 | Yes |
| Masks for each segment, in place of a set of references | The split 0.62; 0.12 | Yes |
| A judge that tries both ways, in place of a fixed rule for adding the core | `cards` finds 366,000 at home; 547,000 | Yes |
| The judge weighs each trial the same | `niches` finds 270,000 at home in 0.65; 425,000 in 0.81 | Yes |
| A deep probe's best 16 tiles first | Not timed apart | Yes |
| Boxes around the cells that are left ("Give the cells that a fringe leaves their boxes") | Exact 0.57 of the old; 0.59. Testing the boxes and measuring the centers that pass cost what all centers did. Its test also missed a planted fault | No |
| A fringe of a fifth | Exact 2.85; 2.49, and probes the same, for twice the memory | No |
| Cuts by variance within a group | 1,087 tiles a search; 976. Probes find the same | No |
| Ranking groups by their middles too | Abroad finds 59,000; 54,000 | No |
| A deep probe's tiles grow only by the root of its cells | Bounds 1.37; 1.61, in turn | No |
| Stored values for the coarsest 2% of the rows, not 0.2% | Exact 2.65; 2.56, for 45,000 more reads | No |
| No deep probe for a bound over 1.1 times the floor | About 0.4 less, and 11% more stay open | Untried on whole nights |

We had expected the bounds to gain too. Their queries lie at the edge of the bulk, where a probe needs as many bytes of the fringe as of the cells.

## The roofline

On that busy machine a cold tile of 2,560 bytes took 0.7 to 1.3 µs, and eight features of a cached one 11 ns, against 3.3 in the prototype's quiet measure. Aligning the tiles gained a quarter at most. An exact search reaches 89 groups and sums 1,100 tiles, or about 25 µs of arithmetic, and takes 150. Four tenths of that is the core: all centers, and fetching blocks.
A probe from abroad reads about 50 KB, or 12 µs at that rate, and takes 14. So probes need fewer bytes, which means the core in tiles too.

## On real machines

In a trial on machines of 4 GiB, a node's own memory rose from 1.0 to 1.2 GB to 1.4. A later night with three runs at once had 1.8 GB, and its index no longer fitted. The fringe's part in that is not known.
After a restart nodes built it in the middle of the run, which took the slowest 3 to 23 s. So a run now builds one only after about a night and a half of searches, and it takes at most 6% of the heap, not 10%. At 25 million that is 6% of the rows, or 150 MB. The tables above are from before that, and the night on `payments` then took 6.26 s against 10.77.

## A thousand neighbors

Four records in ten lay in cells of under 1,001 rows, and had no bound before a probe of 64 cells. On 600,000 `cards`, climbing until 2,000 are open took 0.48 s with 50 neighbors, and over 38 s with 1,000. Moments and pools from the inner halves of the nearest cells made that 4.3 s, and probes that grow by the root of k 2.8 s.

## The hard cases

These are single runs of `aloof bench`, with three banks of one node on three shared cores. No list was checked against pooling, and no older build was timed.

| Case | Result |
|---|---|
| `burst --older`: 40,000 among 900,000 | The day's list takes 59 s against 9, and 31,000 records leave. That bank's gateway uses 87 CPU seconds, and the median node 10 |
| `vectors-128`, 400,000, with the cap lifted | 12,640 leave on the first run. Night 3's lists take 45 CPU seconds, of which 20 are searches. The fringe takes no more than 64 features |
| `one-hot`, 600,000 | 82 CPU seconds and 8,138 records, then 16 and 1,829 |
| 1,000 neighbors, 600,000 | A warm full list takes 11 to 14 CPU seconds |
| A top 30,000 of 600,000 | Committed after 138 CPU seconds, with 38,024 records |
