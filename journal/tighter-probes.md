# Tighter probes, and fewer searches for a long list

## The problem

In [the full target's trial](the-full-target.md) 260,000 records left for 10,000 scores, and a node spent 6 to 8.5 s of a night on searches. We had blamed [the rounding of far rows](fewer-waves.md#probes-are-loose-on-large-nodes) for loose probes.
**Deep probes are now nearly exact, at up to 1.7 times their price. A night's exact searches are no cheaper.**

`SearchNight DIR payments 25000000 loose` gives the exact score as a share of a probe's bound, with 24 cells, for the 2,000 highest records of the newest day and of all. With `-Dbank=1` the node has an old day in cents.
Times are one thread's CPU on a busy Sapphire Rapids with a heap of 3.2 GB, or less for the smaller nodes, and they move by a tenth or more between runs. Shares and counts repeat.

| The lowest hundredth; tenth; the median | Before | After | µs each |
|---|---|---|---|
| `payments`, 25 million: the day's | 0.894; 0.946; 0.979 | 0.970; 0.985; 0.991 | 95; 160 |
| All | 0.919; 0.969; 0.990 | 0.949; 0.992; 0.998 | 40; 65 |
| 8 million with cents: the day's | 0.888; 0.956; 0.981 | 0.957; 0.974; 0.989 | 95; 140 |
| All | **0.011; 0.057;** 0.991 | 0.894; 0.992; 0.996 | 45; 45 |
| `cards`, 3 million: the day's | 0.891; 0.978; 0.993 | 0.923; 0.988; 0.994 | 65; 75 |
| All | 0.913; 0.963; 0.990 | 0.955; 0.986; 0.996 | 40; 65 |
| `niches`, 2 million: the day's | 0.922; 0.964; 0.985 | 0.952; 0.980; 0.992 | 85; 75 |
| All | 0.949; 0.978; 0.992 | 0.977; 0.989; 0.995 | 40; 55 |

| A night of that first node, 4,000 a batch | Seconds before; after | Before; after |
|---|---|---|
| Bounds | 1.23; 1.29 | 2,511; 2,342 stay open |
| Shallow probes at home | 1.11; 1.11 | 361,000; 397,000 found |
| And from abroad | 0.85; 0.91 | 36,400; 45,100 found |
| Exact searches | 1.90; 1.99 | The same |

What this spares a night on large nodes was not measured. In 13 banks of three nodes of 250,000, whose probes see a tenth of all cells, four days sent 23,984 records against 24,264.

## Rounding was the smaller part

Measuring a day's finds from the stored values gave back only 0.7%. The rest were neighbors that the probe had missed. A day's outlier has some in the fringe and some in the cells, and a probe took only one of the two ways.

And **a probe could miss by a factor of a hundred.** The fringe left out rows that lie over 64 of its radii from the origin, such as large amounts in cents. The judge still sent their probes there, since it suits most. On `niches` some probes found fewer than `k` records.
Such a record gets an exact search at home, which takes 1 ms a node for a day's outlier, and more without a radius. That may be what held up the trial's small banks, but we didn't reproduce it.

| Each change, with all else the same on both sides | Where it showed | Without; with |
|---|---|---|
| The fringe takes rows up to 1,024 radii out | The lowest hundredth of all, with cents | 0.011; 0.775 |
| A probe that finds less than its own cell promises goes on to the cells | The same | 0.775; 0.788 |
| It measures twice `k` rows, and not 1.25 times | The same | 0.788; 0.834 |
| The coarsest 2% of the fringe are held at their stored values, and not 0.2%. That is 5 MB and 30,000 reads | Their mean share with 12 neighbors | 0.986; 0.994 |
| A deep probe merges both ways, unless one alone finds 95% of the worth | The day's mean share | 0.975 in 150 µs; 0.991 in 200 |
| It then takes half the cells | The same | 0.991 in 200; 0.990 in 165 |
| The first cells' worth of the fringe is two to three times as many groups and tiles | Finds from abroad, in about the same time | 36,900; 45,600. `cards` 30,000; 31,500. `niches` 68,800; 71,400 |

## What failed

| Tried | Result |
|---|---|
| More bins for the tails' empty stretches | Within 0.003 either way, but for the lowest hundredth, which moved both ways. We had blamed the last bin for the wild misses |
| Both ways for shallow probes too | A quarter more finds from abroad, in 2.3 times the time |
| Keeping the centers' boxes from sweep to sweep, and decoding without a division | They were a ninth of a small batch's samples, yet it took 1.49 and 1.56 s without and 1.51 and 1.55 with. The cache misses only moved |
| A fringe of 12%; 25% of the rows, for 6% | Exact searches take 0.97; 0.84 of the time among 4,000, and 0.76; 0.66 among 250. That needs 150; 450 MB more |

What stands in the way of cheaper exact searches: one takes 0.11 ms among 4,000 and 0.27 among 250, so a sweep costs about 40 ms beside its queries. Half of a small one is [fetching blocks](the-core-of-a-search.md#who-visits-the-core), which memory bounds. Fewer sweeps would gain more than any loop.

## A top 100,000

Three searches of each record on its node were not the main cost. A bank's first lift asked for 20,004 records and got 18,969. So a second asked for 80,016, and all of those were searched for exactly, before there was any cut-off.
A lift of 4,096 or more now hands over all that it is asked for, in turns of that size.

A top 40,000 of 800,000 `payments` in one JVM then took 88 CPU seconds for 238, with the same digest. That build also had the new probes, and the proofs' change below.
`aloof bench payments --banks 6 --uneven --nodes 1 --records 2000000 --top 100000 --seed 71 --steps cold --disclosure-cap 1000000` **committed after 110 s on four cores,** with 381 CPU seconds and 171,016 records out. It had been incomplete after 240 s and 880.
The goal is 90 s on seven cores, which we didn't run, and the list was not checked against pooling. Gateways now take more than nodes, and in one JVM over half of theirs is `FilteredPoints`, which meets all pairs.

## Vectors

A cold run was slower than 0.6.0's since each scored record's proof swept every index again. A shard now remembers what its exact searches found, and adds a probe of eight cells for the spare witnesses. A group's proof still sweeps.
And a climb's last probe now serves as the bank's first, which repeated it.

| 480,000 `vectors-128` in one JVM, core-seconds a million | 0.6.0 | Before | Remembered finds | And the climb's probe |
|---|---|---|---|---|
| New proofs | 13 | 45 to 47 | 24 | 30 |
| Probes for other callers | 25 | 20 to 23 | 20 | 15 |
| The cold run | 344 | 330 to 351 | 292 | 304 |

Fewer spare witnesses have a price: the next two nights sent 5,743 and 3,075 records, against 5,539 and 2,972. On `payments`, `gauss` and `niches` those nights sent no more.

These are cold runs of `aloof bench` with six uneven banks of one node and seed 71, in turn on four cores, 0.6.0 first. The digests are the same.

| | Seconds | CPU seconds | Records out | MB between sites |
|---|---|---|---|---|
| 500,000 `vectors-128` | 67; 75, beside other work | 247; 223 | 21,908; 23,931 | 111; 264 |
| Again | 77; 63 | 286; 225 | 22,218; 23,381 | 111; 257 |
| 300,000 `vectors-256` | 101; 85 | 374; 309 | 20,653; 22,723 | 173; 496 |

So at these sizes the cold run is no longer slower, but it sends over twice the bytes. The million that took 146 s against 108 was not run again. **The goal of a quarter is still missed:** a third night in one JVM took 89 core-seconds a million with remembered finds, and 82 before.
