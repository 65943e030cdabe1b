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
| Bytes | One byte a feature, decoded to float32 tiles that a batch of queries shares; dot products |
| Flat float32 | Subtract and square, 4 queries by 32 rows, with no cell skipped |
| Float32 | The same, skipping cells by their reach, in tiles of 128 rows. So do all below |
| Abandoning | Stops when all 128 partial sums are over their radii, checked every 8 features |
| PCA, abandoning | The same on principal axes, the widest first |
| Own order | One query by 128 rows, taking the query's largest features first, checked every 4 from the 12th |
| 16-bit | Offsets from the cell's center, scaled to a norm of 150 so that a dot product fits a `short`; 32 lanes a vector |

All gave the same neighbor lists. Times are thread CPU in ms, the median of alternating passes after the first,
on an AMD EPYC with AVX-512. The machine was very busy (load over 100 on 32 cores), so only the ratios mean much;
they were steady from pass to pass. In brackets is the mean number of features summed, of 40.

| First pass | `gauss`, 125,000 records, 5,663 queries | `gauss`, 500,000, squared radii × 0.85 | `cards`, 250,000, 1,825 queries |
|---|---|---|---|
| Bytes | 863 | 3,208 | 107 |
| Flat float32 | 1,350 | 5,381 | 886 |
| Float32 | 1,354 | 5,289 | 192 |
| Abandoning | 1,130 (37) | 3,916 (33) | 152 (36) |
| PCA, abandoning | 1,132 (37) | 3,870 (34) | 138 (29) |
| Own order | 1,054 (26) | 3,315 (20) | 98 (14) |
| PCA, own order | 1,066 (26) | 3,314 (20) | 107 (15) |
| 16-bit | 618 | 1,964 | 104 |

The middle column replays the same queries on a larger node with tighter radii, as a larger consortium would give.

## What it shows

- **Plain float32 is 1.6 times slower than the byte pass** on `gauss`, and takes four times the bytes a feature.
- **Abandoning fails on wide vectors.** A loop can stop only when its last lane is out, which on `gauss` is after 33
  to 37 features. Rotation changes nothing there, since every direction is alike.
- **Each query's own order was the wrong guess.** An outlier's distance lies mostly in a few features, and taking those
  first did halve the features summed. But queries can no longer share a loaded row, and the time came out no better than the byte pass's.
- **On `cards` the cells do the work.** The search measures 53 M of 456 M pairs, and no first pass gained more than a tenth.
- **Only 16-bit integers win on `gauss`**: 1.4 to 1.6 times, although three to four times as many rows survive as
  with float32 (468,326 against 151,945 in the first column).

## The first choice: no change

Nothing halved the search. In the captured `gauss` run, exact searches were only about a quarter of the nodes'
elapsed time, so the 16-bit pass would have saved about a tenth of that run and nothing on `cards`. The trial also
flattered it: its shorts were ready-made and its margins unproven.

## The second choice: a 16-bit sieve in front of the byte pass

CPU on `gauss` then stayed at four times the cost model's, and a profile put 57% of it in the float32 dot products.
We built two sieves. Each only rules rows out. A half block in which a row passes is measured in float32 as
before, so no bound gets looser.

| Pass | How it works | AVX-512 | AVX2 |
|---|---|---|---|
| Float32 | Decode a tile once; 4 queries by 1 block | 1.21 to 1.30 | 0.98 to 1.08 |
| Fused sieve | No tile. Shift the stored bytes into shorts, keep each row's own scale, and compare in float32 | 1.50 | 0.88 |
| Tiled sieve | Round a tile to shorts on one scale; 4 queries by 2 blocks; compare in shorts | 1.97 to 2.15 | 1.48 to 1.56 |

Figures are billions of distances a second for 256 queries, decoding included: the best of 150 alternating passes on
a busy Zen 4. `KernelBenchmark` has the first and last loops.

We expected the fused sieve to win, since it decodes nothing and adds no error to the rows. Its machine code suggests
why it lost. C2 shifts shorts by a count held in a vector register, a separate one for each of the six shifts. Its
loop also runs only ten times, between a long row of range checks and a float32 ending.

The tiled sieve is `kernel/Sieve`, which has the proof. Its margin is the worst case, 3.5% of the product of the two
norms for 40 features. A true neighbor lies about four deviations out, so the rows that pass are still rare, and we
did not measure each rounding. Sums may wrap around, because the only wrap that can happen lets a row pass.

The scanner sifts while under 40% of recent blocks held a row to measure, and never in a cell's first two blocks,
after which most `cards` queries leave. The classic method needs every square, so it never sifts. Its CPU on
900,000 `cards` records was 15.0 to 15.7 core-seconds per million before all these changes and 14.7 to 14.8 after
(17.5 and 18.4 in one pair of runs with AVX2).

| 512 exact searches of a million records, in ms (`SearchProfile`) | Float32 | With the sieve |
|---|---|---|
| `gauss`, AVX-512 | 490 to 558 | 350 to 369 |
| `gauss`, AVX2 | 614 to 648 | 494 |
| `cards`, AVX-512 | 65 | 61 |

Probes of 4 or 32 cells gain under 5%, since most of their blocks hold a row worth measuring. On Intel's AVX-512,
which has two full-width float units, we expect little gain; we had no such machine.

We reasoned about two other ways and built neither. C2's `MulAddS2I` multiplies no more pairs an instruction than
shorts do. Three 10-bit sums in an int would pass about ten times the rows.

## Two traps in the compiler

- **Boxed vectors.** C2 stops inlining ordinary methods once a compilation is large, and a vector that crosses a call
  is boxed. One such call made the first sieve five times slower. The same happened at random when a kernel loop was
  inlined into a large caller: in 6 of 6 runs, some helper was left out. The launcher now forbids inlining
  `VectorKernel`'s methods, and the helpers are in `Lanes`. Then none was left out in 6 runs, and a warm `cards` run
  fell from 0.91 to 0.97 core-seconds per million to 0.86 to 0.88. A helper that takes or returns a vector must not
  go back into `VectorKernel`.
- **Spilled sums.** Comparing shorts by "at most" after the loop made C2 keep four of the eight sums on the stack
  with AVX2: 0.89 billion distances a second. Inverting "less than" gives 1.5.
