# The solving-set family, the job and the first design

## The job and the target

Fourteen banks hold 4.2 billion records of 40 features on 840 one-core machines and may not pool them.
Each night we need the 1,000 records with the largest sum of distances to their 50 nearest neighbors,
exactly. Two numbers count: seconds to the committed list (goal 60) and records that leave their bank.

## What we could learn about the family

We could not get the papers' texts. What follows comes from the design notes that we started with, which
summarize the abstracts and a reproduction of the pseudocode, and from the README of one student
implementation (aleefrank/ODP_SolvingSet) that confirms the authorship of the first method. A search of
public code found two mentions of a Hadoop port and no distributed implementation to compare with. So we
quote no published timings, and our baseline is our own build.

- **Solving set** (Angiulli, Basta and Pizzuti, "Distance-Based Detection and Prediction of Outliers").
  Candidates are measured against all records. That scores them, and tightens every record's upper bound.
  A record whose bound falls under the n-th best score is never a candidate.
- **Distributed solving set** (Angiulli, Basta, Lodi and Sartori, IEEE TKDE 25(7), 2013). Each site
  measures its own records against the round's candidates, and a coordinator merges the lists.
- **Its lazy variant** sends a few distances first, and more only where they can still matter.

The papers count a record as its own neighbor, so their k = 51 is our 50.

## What we built as the baseline

`--method classic` is the lazy variant with three additions that can only help it: sites report bounds
before they disclose, the best records' bounds are redone as the exact sum so that ties settle by id, and
more than k equal records score 0 at once. It runs on the ladder's kernel and index, with pruning off.

The commit `first-working` is **e66062b**. It is not a classic-only commit: both methods were written
together, because they share everything but the nominator, and it holds a first, untuned ladder. Wherever
we compare with `first-working`, we mean its `--method classic`.

On 28 million `cards` records it disclosed 19,354 records, moved 106 MB and took 79 s on 32 cores. The cost
is candidates times records, 5.4e11 distances here. At 4.2 billion records even 20,000 candidates are 1e11
distances a machine, about five minutes at the 0.34 G a second that it reaches, and the solving set grows
with the data. No tuning of the kernel closes that gap, and none lowers the disclosure. That is why the
main method earns its bounds at home ([the-ladder.md](the-ladder.md)).

## The design, and where it departs from the first plan

Three layers, each with a solver that does no I/O of its own: nodes hold partitions and an index, one
gateway a bank speaks for it, and a coordinator runs rounds. Ratis holds each bank's catalog and the
consortium's ledger.

The first plan had polled state machines, for the sake of simulation. We wrote plain blocking code against
a `Scheduler` interface instead, and the simulation runs it one task at a time. We did not build the other
form. The price was one rule (block only through the scheduler, never under a lock), and one surprise: the
Vector API's float `reduceLanes` adds in a different order once compiled, so seeds replayed differently
until the kernel summed in a fixed order.

That plan let nodes of a bank talk directly. Ours talk only to the gateway, which keeps failover in one
class ([covering-partitions.md](covering-partitions.md)).
