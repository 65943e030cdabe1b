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

## `gauss` is where the byte index loses

On `gauss` no cell can be skipped and scores have a steep tail: a bound that is 1% looser leaves about half
as many records again on each rung. At 4 banks of 2 nodes of 500,000, on a busy machine, we used 33 core-seconds
per million against the cost model's 24, and 270,000 records reached the last node rung against its 100,000.
Two changes brought that to 27 and 210,000: probes read the record's stored values instead of decoding it,
which halves the margin, and a deep probe comes before the exact search when many records get that far. The
next steps would be a measured error for each row instead of the worst case (about 0.55% against 0.95%), and
the 16-bit pass of [exact-rung.md](exact-rung.md). Neither is built.

## The next night is not a third of the cold time

The target assumed that building is most of a run. With the one-pass index it is about 40% of the CPU, and
the next night takes 76% of the cold time on `cards` and 86% on `planted`. Moving the index to the new
snapshot costs almost nothing; the rest is the same work again:

| Part of a warm `cards` run | Core-seconds per million |
|---|---|
| Climbing on the nodes | 0.41 |
| Probes | 0.21 |
| Exact searches | 0.33 |

We considered three ways to cut it and built none:

- **Nominating last night's ids first.** With 2% deleted, 980 ids make no cut-off, and the survey's bar is
  already near the final one, so it could save a round but no climbing.
- **Keeping each climbed record's neighbors** and rechecking which still live. This is sound, and could
  remove most of the first row. That leaves 0.54 of a cold 1.35, plus the same round trips: still a miss.
- **Keeping the answers about last night's candidates.** This would reach the target. But 50 exact distances
  to a bank's own records locate another bank's record, so it would keep foreign candidates past their run.
