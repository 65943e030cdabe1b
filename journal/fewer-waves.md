# Fewer records and fewer waves for a full list

## The problem

[The waves](sizing-the-waves.md#against-060) missed the limits on records that leave, so the old solver couldn't go. And [in 50 banks](fifty-banks-in-waves.md) a full list took 247 s in 16 waves when its cut-off fell, and 166 s on the night after.
That night had its cut-off after the last list's records. It then took nine waves for 8,500 more, each of four to six steps in turn.

Counts are single runs of `SolverProfile` in one JVM, on a machine too busy for times. **None of these changes was timed by itself on machines.** Digests were the same before and after.

- **Twenty:** 16 million `payments` in the shares of `bench --banks 20 --uneven`, seed 480517, the outer 6%. It showed the miss of real processes, with 1.37 for their 1.34.
- **Fifty:** 22 million in 50 banks of 13, 7, 4, 3, 2 and 1 node, the outer 6%.
- **Small:** 14 banks of 6, 3, 2, 2 and 1 node with 60,000 each, seed 1.

## Records

We had blamed thin windows, which use no centers, and the exact searches that they skip. With centers, a first day of `groups` sent 3,255 against 3,260, so that was wrong.
A list of all candidates showed the cause: 2,800 of the last wave's 3,514 had left with a bound under the final cut-off. The level's margin doubled with every round, also with those that their width had ended far above it. By the sixth it aimed at a list of 1,512.

| Change | Case | 0.6.0 | Before | After |
|---|---|---|---|---|
| The margin widens only after a wave that reached the level | Twenty, cold | 7,678 | 10,513 | 8,362 |
| | A first day of `groups` | 3,283 | 3,904 | 3,260 |
| | Of `cube` | 2,545 | 3,088 | 2,711 |
| A wide tie's first try is for the places that the last list's records left empty, and not for all | The third night of `cube` | 1,838 | 2,713 | 2,009 |

Nothing was changed for the second night of `gauss`. It sends 2,066, and 0.6.0 sent 1,797 and 2,109 in two runs.
[The forecast](bugs/waves-forecast-late-in-uneven-banks.md) and [the near misses](bugs/waves-search-exactly-for-near-misses.md) have their own files.

This is the small case on seed 7331, which nothing was tuned on, with 0.6.0 first. The limit is 1.15, and 1.5 for a cold run of all but `payments`.

| Workload | Cold | Next night | The one after | A first day |
|---|---|---|---|---|
| `payments` | 5,213; 5,532 | 1,278; 1,352 | 1,227; 1,248 | 3,386; 3,428 |
| `groups` | 2,465; 2,962 | 1,176; 1,136 | 1,137; 1,096 | 3,328; 3,483 |
| `visitors` | 2,443; 2,580 | 1,058; 1,045 | 1,072; 1,039 | 2,752; 2,900 |
| `niches` | 2,997; 3,315 | 1,156; 1,144 | 1,134; 1,121 | 2,884; 2,923 |
| `gauss` | 19,140; 19,309 | 1,928; 2,000 | 1,603; 1,614 | 5,963; 6,001 |
| `duplicates` | 1,088; 1,175 | 1,051; 1,060 | 1,049; 1,057 | 2,498; 2,557 |
| `one-hot` | 40,962; 43,230 | **16,525; 22,649** | 8,070; 9,050 | 7,549; 7,664 |
| `cube` | 13,234; 13,960 | 5,547; 4,251 | 2,143; 2,337 | 2,662; 2,820 |
| `copies` | 5,463; 5,070 | 22,477; 5,347 | 8,748; 5,289 | 2,883; 2,748 |
| `plans` | 2,130; 1,868 | 2,590; 2,372 | 3,189; 2,363 | 4,510; 4,665 |

**The second night of `one-hot` missed its limit,** until [a later change](cheap-reruns.md#the-second-night-of-one-hot). Nine in ten of its records had been settled at home the night before, probably by foreign candidates, which they then cite.
A record cited them in the wave that settled it, when there were just enough. It now waits until they have doubled, or the run ends. That made those two nights 20,487 and 7,109, so the second is still 1.24 times 0.6.0's. The other rows were not counted again.
Also citing for records that a center had settled before they were ready gave 19,705. It was left out: that may be noise, and a group of a million would pay for it.

That night is no slower than it was. It takes 115 core-seconds a million against 119, and the earlier 113 s against 22 compared four busy cores with 32. The goal of a quarter is missed. A profile had no single cause: a third was probes, a sixth exact searches.

## Faster growth failed

| Each wave adds, near the level; far over it | Twenty | Fifty |
|---|---|---|
| **Kept:** half; 1.5 times | 8,362 in 8 waves | 23,518 in 8 |
| Once; twice | 9,340 in 6 | 27,202 in 8 |
| Twice; four times | 11,283 in 6 | 31,376 in 7 |

We had meant to send the rest in one wave once the cut-off stands. But on `payments` candidates settle others to the end, as their neighbors. In one of fifty's late waves 5,180 left, and the ready records fell from 33,053 to 8,336.
Large waves also cost by their size on machines: 21 s for 35,000, against 3 for 800. So only the small ones are worth merging.

## What was kept for many machines

- **Haste.** From 48 machines up, the narrowest wave grows with their number, to eight times `top`. Lots allow as many times the repeated groups. And if the last list's records fill the list, the next wave aims at all places at once.
  With the haste of 222 machines, fifty's night after the fall took 4 waves and 7,725 records, against 7 and 7,167. Its cold run took 8 and 22,954, against 8 and 23,518. The later night's two runs had different nights before them.
  Aiming at all places in small consortia too sent 1,540 in a test of ties, and failed it.
- **Nothing waits for proofs but the run's end,** and only a wave's end for the candidates that are shown. A wave's steps in turn are now its probes, its scores and its centers. Those must be made before the report, which counts them for the lots.
- **Shards climb while the last list's records are abroad,** until they have handed over one record in 32,768. It was 64 records, and a bank of 3 then climbed for 9 s with all waiting.
- **A rerun** searches no further than its first run's cut-offs. It also searches exactly at home for what that run had kept there, before it falls back on scoring every candidate. We think that fallback was the 95,000 scores on machines, but didn't reproduce it.

## Probes are loose on large nodes

A deep probe in place of the exact search at home mended a test on `gauss`. We then tried it on one node of 20 million `payments`, with a top 3,000, and 3,424 left. This is the exact score as a share of the probe's bound, for the first 2,850 records:

| Cells | The lowest tenth | The lowest quarter | The median | ms each, on three threads |
|---|---|---|---|---|
| 24 | 0.876 | 0.931 | 0.987 | 0.05 |
| 144 | 0.885 | 0.941 | 0.992 | 0.06 |
| 1,000 | 0.887 | 0.943 | 0.992 | 0.47 |
| 24, with the finds measured from stored values | 0.981 | 0.999 | 1.000 | 0.04 |
| The exact search | 1 | 1 | 1 | 0.11 to 0.28 |

So the probes that seemed to "miss much" on machines find the right records. The index's margin for far rows is what they add. We first suspected the fringe, but probing both ways changed nothing for these.
Measuring reads `k` stored rows, which a machine of 4 GiB has on its disk, so it was not turned on. Finer codes for far rows were not tried, and would also spare a day's lists.

A bank now gives its first 64 records both searches, and keeps the exact one if a tenth lose over 5%. That node then sent 3,058. So on `payments` the deep probe saves nothing.

## A burst with older neighbors

This is `burst` in three banks of 300,000 over six days, with only earlier days as neighbors. About 40,000 nearly equal records then hold the day's list. Each row adds to the one above.

| | Records | Waves | Core-seconds a million |
|---|---|---|---|
| Before | 22,744 | 7 | 64 |
| A record takes triangle bounds only from about the nearest candidates, and not from all | 22,744 | 7 | 50 |
| While most ready records have such bounds, a wave adds only half | 19,012 | 10 | 37 |

**A million stayed out of reach,** and were not tried. Every member was probed for and handed to the gateway, and half of them left, until [a net](full-gateways-and-bursts.md#the-burst) thinned them. The triangle bound allows a score to change by `k` for each unit of distance, and here it changes by far less.
A bound from the score's slope would settle most, but the other banks would have to tell the direction of a candidate's neighbors.
