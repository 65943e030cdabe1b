# A scan for audits

## The problem

An audit of [fifty banks](fifty-banks-in-waves.md) was still in its first scan in one bank after 270 s. The other banks had needed about 40, and the larger part was still to come: some 6,000 candidates against each node's 25 million records.

- Each pair took a whole float64 distance and a call, 6 ns in all. That is 16 minutes for those candidates.
- Rows were read one by one, and all of them again for each 512 queries and for each bank's batch. A node's 4.1 GB of values don't fit its memory.
- A request that the gateway repeated, since its node seemed late, began another scan beside the first. That bank had a lagging node, so we suspect this there. Its logs don't show it.

## The design

All requests that wait go around the pieces together, and a later one joins at the next piece. A repeated one waits for the first.
128 rows at a time stay in the first-level cache while all queries pass. Each query sums float32 gaps, its most unusual features first, and stops once every row is past its radius. A row that stays within gets its defining distance.

That filter has its own kernel and margin, which nothing else uses. It knows no index, and every record meets every query.

## Figures

One thread's CPU seconds on a million of a node's `payments`, on a busy Zen 5. The old side is a copy of its loop, in one pair of runs.

| | Old | New | With AVX2, on 200,000 `cards` |
|---|---|---|---|
| 3,000 outliers, with the radii of a bank of four | 19.4 | 0.93 | 5.9; 0.50 |
| 200 without radii | 1.7 | 0.29 | 0.41; 0.12 |

A pair now takes 0.3 ns. Eight features at two vectors a cycle would take 0.07, and all forty 0.35. Looking at the sums after every second, fourth and eighth feature gave 1.00, 0.84 and 1.15 of the time.

On one real node of 25 million with one core, and with its pieces out of memory, `aloof audit` passed in 30 s. It scanned for about 1,100 records and read 4.1 GB, once. Fifty banks' 6,000 should add about 50 s, and a pass over the disk for each wave. That was not run.
