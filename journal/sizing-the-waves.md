# Sizing the waves

## The problem

[The first waves](waves.md) were slower than 0.6.0 for a day's lists: 6.3 s against 3.4 on 14 million records, with 10,154 records leaving against 6,812. [In 50 banks](fifty-banks-in-waves.md) they took 215 s, and one bank searched at home for 185 s.

We had guessed at the work on each candidate outside the searches. That was wrong: the rungs' times were stale, and a profile put 37% into exact searches. A wave's floor was counted just after its records had left, when they weighed nothing, so nearly every candidate got an exact search in every bank.

## How it was counted

Counts are single runs in one JVM with seed 1, and every list kept its digest.

- **Small:** 14 banks of 6, 3, 2, 2 and 1 node with 60,000 `payments` each, as before.
- **Uneven:** 30 banks of 24 down to 1 node with 50,000 each.
- **Thin:** 10 banks of 24 down to 1 node, with the outer 4% of 1.5 million a node over two days. Its smallest banks must send 55 times their lists' length. On machines it is 35 times, and in the other two 2 to 6, which is why those had hidden what follows.

      SolverProfile payments 10 24,12,8,6,4,3,1 1500000 day nextday    # -DperBank=100 -Ddays=2 -Douter=0.04

## A day's lists

Each row adds to the one above.

| Uneven | Waves | Records | Exact scores | Pairs of record and bank |
|---|---|---|---|---|
| 0.6.0 | 4 | 8,986 | | |
| The floor is counted before the release, the second wave aims at 60% of each list, and exact searches wait for a level that is counted after the probes | 5 | 8,392 | 3,719 | 351,000 |
| A late wave searches exactly twice | 5 | 8,327 | 3,670 | 348,000 |
| A waiting candidate counts with what its remaining rungs will take off | 3 | 8,823 | 4,090 | 351,000 |

| Thin | Waves | Records | Exact scores |
|---|---|---|---|
| 0.6.0, a first day | 21 | 39,181 | |
| The three above | 5 | 48,195 | 17,030 |
| **Failed:** early waves as a funnel by rank, without exact searches | 5 | 60,271 | 26,903 |
| The same on a next day, with a first wave of 45% of the last day's | 3 | 69,617 | 24,053 |
| **Failed:** the last day's cut-offs as a floor, still without early exact searches | 3 | 77,806 | 31,885 |
| **Kept:** exact searches from the first wave on, and no level under what real scores lead up to | 3 | 53,409 | 9,130 |
| The same on a first day, with waves that grow fourfold | 6 | 52,282 | 18,100 |

That window is half of the records, so 0.6.0 settles many by the other banks' candidates, which a real day can't. The last two rows were counted as if it were thin.

**Prediction is the weak part.** Most high bounds belong to groups that are ordinary once pooled, and collapse. The list's own records lie thinly among the lower ones. A level from the first 125 candidates was 300 where the cut-off was 366.
Without exact scores it swung from 452 to 308, since probes miss some groups and only an exact search shows that. So the last like day now gives the first wave's size and a floor for two waves. It can only hold records back.
Its cut-offs are scaled by the eighth root of the windows' sizes. Before that, a day after the peak spent two waves above its cut-off.

### Exact searches at home

On machines one cost a node 2 to 9 ms, since a small bank's radius is wide. In the thin case it left 98.4 to 99.5% of the probes' bound, which is only the index's rounding.
So a day's record now leaves on its probes, unless it is within 1.5% of the level, or as much more as the median search has taken off. Its search at home comes with its score, within the pooled radius. A full list keeps the search, since its proofs need it.

**The first rule was 3%, or the lower quartile.** On machines about a quarter of the probes miss much, so that quartile fell either way. 28 banks searched for 500 to 1,900 records in 1 to 5 s, and 22 took 7 to 21 s, mostly for nearly their whole wave. Those sent no fewer, and all waited for them.

### Lifts and messages

Neither of these was timed by itself.

- In a bank of 40, nine lifts took 2 to 4 s each for 2.6 CPU seconds in all on the median node. A shard now widens by itself, and climbs on while the first wave is abroad.
- The hub used 32 CPU seconds in a night, and merging was 2 of them. The rest followed the number of calls. Inquiries now wait up to 3 ms for each other bank, and an answer no longer waits for a ledger write unless points have a limit.

## Groups and ties

| Small, a cold run | 0.6.0 | Before | Now | What did it |
|---|---|---|---|---|
| `plans` | 2,186 | 6,207 | 2,721 | Equal records that already had a bound of 0 were elected as nominees, and ties were drawn by lot. Without those, 2,827 |
| `copies` | 4,434 | 9,280 | 5,071 | The same gave 8,063. The rest came from making a tie wait for the groups |
| `groups` | 2,494 | 3,764 | 2,972 | The level fell with each wave of groups, to that of a list of 2,000 |
| `payments` | 4,638 | 5,672 | 4,834 | Waves grow by half, and no longer double |

Sending a tie bank by bank made `copies` 15,100: the list's order is by id first.

Growing by half took eleven waves for a falling cut-off on machines, six of them far over its end. So waves grow by 150% while their last record is a fifth over the level.

Recalling every scored candidate that had no proof yet made `payments`' second night 1,545 records, against 1,236 in 0.6.0. With only those that were refused one it is 1,298.

## A rerun

It may only send what its first run did, and looked for a wave's worth of those down to a floor of 0: 75 s in place of 2. The feature's builder, a model, found it. A rerun now stops at its first run's cut-offs.

## Against 0.6.0

`681fe2d8` against `e47247a2` on 32 vCPUs of an AMD EPYC. **Each is one run,** since a first attempt failed and left no time for three. All digests that both finished agree.

**The limits on records are not all met,** though the waves are the default. [The counts since](fewer-waves.md) have their own entry. They are 1.15, and 1.5 for a cold run of all but `payments`. These are the small case's counts, with 0.6.0's first. The day has no like day before it.

| Workload | Cold | Next night | The one after | A first day |
|---|---|---|---|---|
| `payments` | 4,826; 4,819 | 1,333; 1,302 | 1,250; 1,201 | 3,612; 3,675 |
| `groups` | 2,418; 2,878 | 1,144; 1,090 | 1,097; 1,100 | **3,283; 3,912** |
| `visitors` | 2,417; 2,439 | 1,041; 1,043 | 1,056; 1,034 | 2,865; 3,179 |
| `niches` | 2,999; 3,238 | 1,147; 1,253 | 1,114; 1,109 | **2,788; 3,294** |
| `gauss` | 19,433; 19,629 | **1,797; 2,073** | 1,544; 1,551 | 6,097; 6,119 |
| `duplicates` | 1,108; 1,156 | 1,049; 1,071 | 1,053; 1,071 | 2,632; 2,675 |
| `one-hot` | 39,846; 45,301 | 18,905; **not done in 130 s,** where 0.6.0 took 22 | | |
| `cube` | 13,305; 14,034 | 4,858; 4,483 | **1,838; 2,710** | **2,545; 3,100** |
| `copies` | 5,384; 5,054 | 22,838; 6,037 | 7,453; 6,040 | 2,843; 2,946 |
| `plans` | 2,092; 1,800 | 2,946; 2,364 | 2,912; 2,339 | 4,600; 4,852 |

    
That night of `one-hot` is slow, and not stuck. Run again on four busy cores, it took 113 s in ten waves and sent 17,520.

    ./aloof bench payments --records 16000000 --banks 20 --uneven --nodes 1 --seed 480517 --steps warm,day,night:2 --rest 10s

| Real processes, the last night | 0.6.0 | Waves | Share | Goal |
|---|---|---|---|---|
| Seconds to all lists | 6.43 | 5.17 | 0.80 | 0.33 |
| The full list; the day's | 6.43; 4.89 | 3.66; 5.17 | | |
| Nodes' CPU seconds a million records | 7.67 | 6.92 | 0.90 | 0.40 |
| MB between sites | 56.3 | 51.9 | 0.92 | 0.50 |
| Records that left | 10,850 | 11,752 | 1.08 | 1.15 |
| The day's waves | 5 | 2 | | 5 |
| Records in the first full list | 6,197 | **8,274** | 1.34 | 1.15 |

The night before took 8.69 and 6.71 s. Banks this small skip most rungs, and exact searches still took 37 CPU seconds against 40.
