# The core of an exact search

## The problem

In [the trial of fifty banks](fifty-banks-in-waves.md) a node spent 7.6 CPU seconds of a night on exact searches, at 0.3 to 0.4 ms each. Their arithmetic in [the fringe](the-fringe.md) needs 25 µs.
**That roofline is still far away.** One change took a tenth to a fifth off, and the others that we tried gained too little.

## The benchmark resembles the machines

`SearchNight`'s radii are 5 to 9 for all but the first thousand queries, where the banks' own cut-offs of about 350 mean 7. With a machine's heap, and so a fringe of 6%, a search took 0.20 ms among 4,000 and 0.36 among 250.

| Share of exact searches, without reading stored rows | 30 machines on night 5 | `SearchNight` |
|---|---|---|
| Fetching the core's blocks | 38% | 34% |
| All centers | 15% | 15% |
| The rest of the core | 24% | 25% |
| The fringe | 23% | 25% |

## Who visits the core

Counted for 600 of its queries, on 29,010 cells and 819,916 blocks. The median query reaches 58 blocks and the worst 30,284. Those that reach thousands lie near the bulk, and are odd in several features at once.

| The fringe's share | 2% | 4% | 6% | 13% |
|---|---|---|---|---|
| Cells a query | 823 | 299 | 158 | 43 |
| Blocks a query | 2,241 | 1,089 | 670 | 210 |
| Different blocks, in thousands | 149 | 133 | 115 | 64 |
| With a box for each cell, cut by the ball | 142 | 123 | 104 | 52 |
| With a box for each block | 122 | 103 | 85 | 40 |

So each batch fetches about a seventh of the index, 200 MB, for its few worst queries. That is some 40 ms, and no bound that we counted halves it. Larger batches do.

## Each idea by itself

The two builds took turns in one JVM, three to seven times, on a Zen 5 with a load of 40 to 120. Ratios are medians, and single turns differ by a fifth.

| Idea | Time among 4,000; 500 | Kept |
|---|---|---|
| A box around each 16 successive centers, which 28% of the queries pass | 0.80; 0.89 | Yes |
| The same on data that we didn't tune on: 5 million `cards` | 0.89; 0.85, and 0.84; 0.90 with AVX2 | |
| 3 million `niches`; 1.5 million `gauss` | 0.96; 0.91. 1.02; 1.03 | |
| Balls around 16 centers, or boxes around 8 or 32 | Counted only: 48%, 16% and 42% pass | No |
| A fringe of 12%, which fits the same heap if its rows lose their codes | 0.97; 0.88 among 250, with the codes and in two processes. Probes are the same | No |
| Touching every second or eighth cache line of a block | 1.0; 1.1 | No |
| Touching six times as far ahead | 0.93; 0.98, within the noise | No |

We had expected most from the larger fringe, since it cuts the core's visits to a third. The fringe's own sums seem to grow by nearly as much.
Probes and bounds are unchanged. Half of their time is fetching blocks too.

## When the fringe is built

On night 5 every machine's profile had a fringe in its searches, and only two of 228 spent any of a run on building one, 0.3 s each. But after a restart, tidying came first, and a night that cut it short found none. So a stored index now gets its fringe before it is tidied, which takes about 3 s.
A run still builds one after a night and a half of searches, since a cold run has no other way to get it.

## The hard cases

**The goals for vectors and for a top 100,000 were missed,** and [both were taken up later](tighter-probes.md#a-top-100000). Single runs of `aloof bench` with six uneven banks of one node, seed 71 and the caps lifted, on four cores of that busy machine.

| Seconds | 0.6.0 | Now | Goal |
|---|---|---|---|
| `vectors-128`, a million: the lists of nights 2 and 3 | 56; 50 | 49; 34 | A quarter: missed |
| Its cold run | 108 | 146 | |
| 1,000 neighbors of 600,000: a warm full list | 11.4 to 13.4 | 3.7 to 5.3, against 1.7 to 3.2 with 50 | 8 times: met, with the fixed costs of a run on both sides |
| A top 100,000 of 2 million | Not run | Incomplete after 240, with 880 CPU seconds and 172,000 records out | 90 on seven cores: missed |

Both builds gave the same digests for the shared lists, and that of 1,000 neighbors equals the pooled list. 256 features were not run. The box's own gain in these cases is not known.

- **Vectors.** In one JVM a quarter of a cold run's samples are in the sieve's inner loop. The rest is spread over probes, proofs and the gateway. A small bank's cells mix many topics, so we think that an outlier reaches nearly all. A quarter needs fewer searches, not a quicker loop.
  On the first run 25,000 records left the six banks, and a small one's default cap is a tenth of its records, but at least 5,000. We didn't try that cap, and didn't loosen it.
- **A top 100,000.** In one JVM the first wave at home hadn't ended after 190 CPU seconds. Four tenths were the nodes' own bounds, 15% probes in the bank and 36% exact searches there. So each record is searched for three times on the same node before it leaves. When a twentieth of all records will be listed, going straight to the exact search should pay. That is untried.
