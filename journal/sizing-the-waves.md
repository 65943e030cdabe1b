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
