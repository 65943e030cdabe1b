# Telling early that a run is hopeless

## The problem

A run that can't finish under the disclosure caps should end before it has spent them. The first rule
watched how fast a sample of 3,000 records was settled, and gave up when a straight line needed twice the
remaining cap. At a million records in 14 banks the caps add up to 100,000. `uniform` needs 147,288, so
the factor of two could only be met late, and it ended after 71,725 records had left. `timestamp` needs
250,812, and ended after 1,504 or 15,779, by seed.

Giving up on a run that would have committed is much worse than giving up late. So we wanted a rule
whose estimate of the need stays under the true need on data of many shapes, and is still over two
thirds of it on `uniform`.

## The traces

We ran with no cap and recorded every candidate, verdict and cut-off, and each bank's sample with its
exact home neighbors. Any rule could then be replayed, and asked at each round for the largest cap that
it would call hopeless. Besides the workloads and Covertype we used 210,000 points in cubes of 1 to 30
dimensions and on a sphere, with even and uneven banks. The traces showed three ways in which a
disclosure helps, and that each rules somewhere:

- **The cut-off** is final on `uniform` after 6,330 records. On `timestamp` it rises to the end, from 1.07 to 2.63 million.
- **The triangle bound** does nearly all the work on `timestamp`.
- **Foreign neighbors** lower all bounds a little. They settle few records at first and many later, so a
  count of settled records can't see them coming.

## The rule

`Outlook` takes the candidates since its last look as a window, and repeats that window until the bank's
cap is spent. The window's entries into the list give the highest cut-off. Its triangle bounds under that
cut-off give a share of the sample that none will reach. Its distances to the sample give the foreign
neighbors to come. What is still open must be disclosed, and the run is hopeless if that passes the cap.
Counts are moved three standard deviations in the run's favor.

The largest cap called hopeless, as a share of the bank's true need, at the worst round of two banks. Over
100% is a wrong verdict. The need is counted at a trace's last survey, so it is a little low.

| Neighbors to come | 8-cube | 16-cube | 4-cube | Covertype |
|---|---|---|---|---|
| Each record's own list, made denser by a common factor, times 1.5 | 122% | 113% | 85% | 79% |
| The same, times 2 | 103% | 98% | 73% | 70% |
| The window's distances, pooled over 150 records of like bounds | 113% | 116% | 105% | 87% |
| The same, times 1.5 | 88% | 92% | 78% | 73% |

We chose pooling, with a factor of 1.6 on the neighbors alone, and a tenth more on the cap for data
unlike ours. On `uniform` pooling and the doubled list both reached about four fifths of the need.

What went wrong on the way:

- Our first version measured the window's effect on the records that were still open after it. Those
  are the ones that it missed, so it found no triangle bounds, and claimed twice the true need on a line.
- A small bank among large ones sends most of the first candidates, and expected no foreign ones: 143% of
  its need. It now expects at least an even share from each other bank, and makes no forecast while it
  has sent over twice its own.
- On `segments` one bank claimed 167% of its counted need. The rule supposes that later candidates score no
  better than the last, and there the first ones are isolated only at home. No sum of counts can show that.
  So a bank now has up to 40 of its open sampled records scored before it gives up (`SpotCheck`), which
  costs one more round. A test with such visitors gives up wrongly without the check, and commits with it.

We considered summing the banks' samples at the coordinator, and didn't build it. It would cut the
noise, but caps are per bank, and one bank's sample was enough.

## Results

14 banks, default caps. The first two rows were also run with a cap of 100 million, on the code before this rule.

| Workload | Need | Caps | Disclosed before | Disclosed now |
|---|---|---|---|---|
| `uniform`, 1 million | 147,288 | 100,000 | 71,725 | 13,146, on two seeds |
| `timestamp`, 1 million | 250,812 | 100,000 | 1,504 or 15,779 | 10,952, on two seeds |
| `timestamp`, 28 million | not measured | 1,400,000 | | 27,278, in 276 s on 4 busy cores |
| `one-hot`, 28 million | 55,341 | 1,400,000 | | commits |
| Covertype | 27,697 | 70,000 | commits | commits |

`cards` and `planted` never draw the sample, at either size. With caps of 11,000, 5% over the mean need,
`uniform` at a million records commits. `timestamp` with caps of 19,000 was not given up, but then reached
them: its need had grown since the traces. On 50,000 records with no cap it rose from 20,330 to 23,290,
in runs too short for any forecast. We have not found the change that did it.

`ForecastTrial` (test sources) runs without a cap, and again with the cap at exactly the most that a bank
disclosed. All 15 trials on fresh seeds committed. They covered eight workloads, 2 to 14 banks, 1 to 200
neighbors and 40,000 to 280,000 records. The price is that small near misses are not foreseen. Of five
trials with 35 to 60% of the needed cap, two ended early and three ran into caps of 189 to 386 records.

`uniform` at 28 million is not hopeless. At an early cut-off 4.4% of the samples were open, and
the cap is 5%. No bank gave up, and it [commits](many-candidates.md) with 3.1% disclosed.

## The deadline

A bank turns the run's time into a number of candidates, and asks the same `Outlook` about its share of
them. Two choices keep outages out of it. The time is all that the run was given, not what is left. And
the pace is the best round's, counting only time that the bank spent on a step.

| Pace | Outcome |
|---|---|
| The nodes' compute time, allowing a fourfold speedup | Dropped. Most work at home comes first, so the first rounds say little |
| Scoring time only, tenfold | Safe, but it was 11 s of the 276 s above. By our arithmetic it would hardly ever fire |
| The bank's time in all steps, tenfold, once it has disclosed 2,500 records or a sixteenth of its cap (chosen) | Fires on runs that are many times too long |

Fourfold was too little: in cold processes even scoring got five times cheaper after the sixth round.
With real processes and no effective cap, 20 million `timestamp` records in two banks ended after 108 s of
150. Nine million in three banks ran to deadlines of 110 and 200 s, though they were far from done. We
accept that, since the cap already bounds what a late end discloses.
