# The order of work on the ladder, and the size of a batch

## The problem

Until there is a cut-off, nothing can be settled, and climbing every record costs a hundred times the run.
A cut-off needs disclosed records, and every record disclosed too early may turn out needless.

## Work best bound first, against the bank's own bar

A survey asks a bank for its `wanted` best records, twice its even share of the batch. The bank takes its
`wanted`-th best finished record as a bar, and works only on records whose bound is over it, with a beam
that widens fourfold a pass. Nodes keep one queue a rung and nothing for the 86% of `cards` records that a
block's reach settles. On 28 million `cards`, 14% got a bound of their own, 0.4% were searched outside
their cell and 0.04% reached a gateway.

A survey stops widening at a limit once it has something to show. Our first limit grew every round, and
a hopeless run on a million `timestamp` records had not ended after 60 s on a busy machine. The limit now
grows only if a sample says that the bank's open records fit its cap. That run then ended as incomplete
after 28 s on 8 cores, with 14,886 disclosed of about 100,000 allowed. Banks that small still climb all
their records within the limit, so it matters more for large ones, where we have not measured it.

## Batch sizes

Disclosed records and rounds, one seed each, 14 banks of 2 nodes:

| Rule for later batches | `planted`, 28 million | Covertype subset, 286,048 |
|---|---|---|
| 0.4 of those scored so far | 5,419 in 6 | |
| 0.25 (with a wider [shadow](foreign-candidates.md)) | 4,823 in 9 | |
| 0.1 | 4,344 in 17 | |
| 0.5, stopping where the cut-off will likely overtake | 4,478 in 6 | 31,862 in 11 |
| 0.25, the same | | 28,847 in 17 |
| `top`, kept between 0.2 and 0.5, the same (chosen) | 4,403 in 7 | 27,509 in 16 |

A fifth of the first rule's disclosures were waste, mostly the tail of a batch. Small batches cure that at
five round trips a round. So a batch stops where the scores so far, plus the last batch's yield applied to
the records already dealt, would fill the list ahead of the next bound. It also stops when a bank's offers
run out while it may hold better ones. On data with a short tail the limit is different: candidates settle
their neighbors, so smaller batches pay there too.

On `cards` none of this matters. Batches of 5% gave 2,123 in 16 rounds against 2,157 in 4; another seed gave
2,020. Its outliers' own-bank scores really are over the cut-off and they are far from each other, so this
is the home floor, a little over the target of 2,000.

Bounds travel without ids, since the id of an undisclosed record should not leave. Ties between banks are
dealt in turn. A million equal records with interleaved ids disclose at most 1,250; if one bank held all the
smallest ids it would take a few times that (reasoned, not measured).

## How many cells to probe

On one bank of 24 nodes of a million `planted` records, probing 24, 8, 4 and 2 cells on each node cost 0.91,
0.76, 0.75 and 0.98 core-seconds per million in a warm run. The nearest cells of many nodes beat the many
cells of one, so the count is 128 for the whole bank, between 5 and 24 a node.

## `gauss`: near misses

On `gauss` no cell can be skipped and scores have a steep tail: a bound that is 1% looser leaves about half
as many records again on each rung. At 4 banks of 2 nodes of 500,000, on a busy machine, we used 33 core-seconds
per million against the cost model's 24, and 270,000 records reached the last node rung against its 100,000.
Reading a probed record's stored values instead of decoding it, and one deep probe before large batches of
exact searches, brought that to 27 and 210,000.

That deep probe was tied to the size of a pass, and later rounds have small passes. So at 14 banks of one node of
a million, 70,000 records were searched exactly at home only to be settled, and candidates went from a probe of 6
cells straight to the exact score. Now both get two deeper probes, of a 25th and a fifth of the cells,
whose finds are measured from the stored values and so carry no margin. They start once exact searches have
clearly outnumbered the records wanted and, at home, only where cells can't be skipped
([many-machines.md](many-machines.md)). The rule is a count, not a time, so that a simulation replays.

| Nodes' seconds per million records | Before | After |
|---|---|---|
| Probes | 1.5 | 4.5 |
| Exact searches | 17.2 | 6.2 |
| Records settled by an exact search at home | 69,982 | 4,526 |

The second column also has the measured row errors of [byte-index.md](byte-index.md). The list and the 21,064 records
disclosed were the same. A node's own probes measure their finds only when the bound is within 1.2% of the cut-off.

We first blamed a fifth of a profile on offering rows to the neighbor lists. With inlining off, offers were 3% and the
fifth moved to another method, so it is most likely the cache misses of probes with one or two visitors a cell.

**Looser verdicts cost disclosures.** After the probes were made cheaper, a small `timestamp` run disclosed 23,290
records instead of 20,330. A candidate that a probe dismisses keeps the probe's bound, and the triangle bound builds on it.
We suspected the deep probes, but turning them off changed nothing. Measuring the first probe's finds too gave 20,529,
and cost nothing that we could see on `planted`.

**A bug that this brought.** A deep probe is sized from the bank's count of records, which a gateway that has
taken over in mid-round doesn't have yet. It failed the same step until the deadline. The solver's own tests
passed, and 3% of the simulation's seeds failed.

The next night has [its own entry](next-night.md).
