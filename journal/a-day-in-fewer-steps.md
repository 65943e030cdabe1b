# A day's lists in fewer steps

## The problem

[In 50 banks](fifty-banks-in-waves.md) a day's lists took 77 s. We had written that the coordinator was no longer the limit, since it used 20 CPU seconds in all. That was wrong.
Its counters by the second show no idle time while either large wave was abroad: it passed 35 to 45 MB a second, and the night had 626. The rest was about 25 steps in turn, each until the slowest of 50 banks.

| That night's step | Records in the first wave | In the second |
|---|---|---|
| Probes of 1/32 of the other banks | 65,440 | 88,568 |
| Of 1/8 | 70,640 | 70,128 |
| Of half | 53,786 | 30,987 |
| Of all | 23,483 | 5,170 |
| Exact searches | 9,711 | 1,197 |
| Shown to all banks | 5,384 | 2,450 |

Large banks skip the first rungs.

## A model of the machines

One host can't show who waits for whom, so `SlowMotion` gives each machine of a consortium in one JVM a core of uneven speed, charges it for searches, calls and bytes, and puts the hub 40 ms away.

    SolverProfile payments 50 27,13,9,7,5,4,4,3,3,3,2,2,2,2,2,2,2,2,1 5250000 day nextday
    # -DperBank=100 -Ddays=21 -Douter=0.025 -Dcap=1000000 -Dslow=2

That is 126 nodes with the outskirts of 21 days. Its counts are real, and its seconds only compare designs. They follow the host's load: one design took 23 s, and 38 to 43 later.
With 21 days in place of 100, two of a day's records share a group five times too often. So the rows below were run with patches that treat the window as thin, elect no nominees, and ask for twelve companions in place of six. They repeat one day, and all had one digest.

| Each row adds to the one above | Seconds | MB | The hub's seconds | Records |
|---|---|---|---|---|
| Distances in about a byte | 36.6 | 731 | 18.6 | 136,170 |
| No rung of 1/32, and a thin window shows only candidates with many companions | 30.6 | 300 | 8.3 | 141,787 |
| At most 128 searches at home that only spare a disclosure | 28.0 | 303 | 8.5 | 144,918 |
| No wait between the first count and the first wave | 26.3 | 306 | 8.4 | 145,782 |
| Large banks climb for the second wave while the first is scored | 23.3 | 309 | 8.6 | 146,982 |

Each is one run, and the last three steps are within the noise. The first two changes of the second row were not timed apart.
Later, in turn on a busier host: **banks that keep step took 42.5 and 38.3 s, and banks that take both guided waves at their own pace 29.3 and 32.4.**

**These cost 8% more records in the model.** Half of that is from showing fewer, which should be a fifth as much with 100 days. The old solver ran out of 18 GB on the model's first day, at 107,698 records, so it gives no ratio.

## What was built

- **A probe's distances** keep 12 bits of their mantissa, rounded up, and travel as the rise over the one before. That is about one byte in place of four, also within a bank, and adds under 0.025% to a bound. Rounding again changes nothing, so the loss doesn't grow in a tree.
- **Each bank goes at its own pace** through the two waves that a like day guides. Its levels come from its own verdicts, and the like day only holds records back. Any sign of groups, a limit or a doubt puts all back in step.
  The credit is each bank's own, and is unchanged.
- **A last wave's few candidates** on different rungs start again together, in one trip. It was not timed.

## After a night on 500 machines

These followed [its log](the-full-target.md), and none was timed by itself.

| Seen | Change |
|---|---|
| The bank of 221 took 1.5 s to probe 64 nodes for 18,670 records, since all went to the same 64 | Each part of 2,048 begins elsewhere |
| Its first count took two lifts and 8.6 s | A day's first lift is as wide as in a bank of 16 |
| One bank of 4 searched exactly for 2,226 records in 6.3 s, to keep about 15% at home. Its sample's median had fallen among the [rounded far rows](fewer-waves.md) | The limit of 128 holds unless the median search takes off 15% |
| A wave waited 3 s for 229 candidates' covers, among 150,000 | No day's wave waits for so few |
| Half of the banks needed a third wave, since their cut-offs were just under the guide | The guide is 2% lower |

**Our mistake:** at first the second wave took all over the like day's shared cut-off. On a peak, where that rose from 227 to 311, 14 banks sent 8,332 records against 4,303 in 0.6.0. Now each stops at its expected part of the shared list, and they send 4,372.
On that new seed, 5813, in the small case:

| 0.6.0; now | A first day, cold | The next three. The last of `payments` is its peak |
|---|---|---|
| `payments` | 3,269; 3,222 | 3,616; 3,552 and 3,721; 3,842 and 4,303; 4,372 |
| `groups` | 3,365; 3,910 | 3,192; 3,246 and 2,953; 3,367 and 2,946; 3,215 |

## What failed

| Idea | Result |
|---|---|
| Probes leave out the smallest banks, which hold a fifth of the records and are half of the banks | Fewer messages, but 18,628 exact searches in place of 14,067. Those can't go around a slow machine |
| The first wave scores only a list's length for each bank | It put off 800 of 5,900, and the run had as many |
| The second wave searches exactly only once | No gain |
| Candidates sealed by column, or with zstd | 88 to 97 bytes a record, against 95 |

Not built: a first climb before the proofs are checked, which would save about a second but lose the groups' seats, and relaying by all three coordinators.
