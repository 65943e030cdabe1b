# How few records could `cards` disclose?

## The problem

The goal for `cards` at 28 million records is 2,000 disclosures, and runs give 2,030 to 2,130. We knew that the
[home floor](foreign-candidates.md) is over 2,000. We didn't know whether a smaller first batch, a better order or
more use of the candidates could go far enough under it.

## The oracle

`FloorOracle` (test sources) knows the final cut-off and every score beforehand. A record of the floor must leave its
bank unless other banks' records settle it. So the oracle offers each one all the other records of the floor as judged
candidates, with exact scores, and counts those that stay open. No order and no batch size that discloses only from the
floor can do better. It then allows more:

- **Lists.** A bank's j-th nearest record to p is within dist(p, q) of that bank's j-th distance to a candidate q. The
  oracle gives every gateway all banks' full lists for all candidates, and merges these bounds with the record's own neighbors.
- **Helpers in order.** The next 8, 16, 32, ... records under the floor leave too, as neighbors for the others. Each counts as a disclosure.
- **Picked helpers.** Of the 18,000 records whose home score is at least 0.7 of the cut-off, it takes those that settle
  two or more. Nobody could pick so, since it takes the distances between two banks' undisclosed records. This is a greedy
  choice, not a proven least.

`FloorOracle cards 28000000 41 42 43`, with 14 banks of 2 nodes, `top` 1,000 and 50 neighbors:

| Seed | 41 | 42 | 43 |
|---|---|---|---|
| Home floor | 2,160 | 2,103 | 2,097 |
| The ladder | 2,118 | 2,056 | 2,048 |
| The best that any order could do | 2,097 | 2,048 | 2,034 |
| With lists | 2,097 | 2,047 | 2,034 |
| With lists and helpers in order, at the best count | 2,104 | 2,054 | 2,041 |
| With lists and picked helpers | 2,084 | 2,035 | 2,026 |

## The choice

We built nothing. The ladder is within 1% of the best order, and no row reaches 2,000.

We had hoped most from the lists, and they settled one record in three runs. Outliers of `cards` lie far out in 40 dimensions, each in
its own direction. Their nearest neighbors are ordinary records further in, which never leave, and a detour through another
outlier is far longer than the way to them. Helpers in order only add to the count: the best count was the smallest.

What would settle these records is another bank's distances to them, and that takes their features. Sending a rounded or
shifted copy would lower the count, but the record would have left in all but name.

## Every workload against its floor

The other goal is to disclose at most the floor plus a quarter, plus `top`. `HomeFloor WORKLOAD RECORDS 61`, with no cap:

| Data | Records | Home floor | Allowed | Disclosed |
|---|---|---|---|---|
| `cards` (seed 41) | 28,000,000 | 2,160 | 3,700 | 2,118 |
| `planted` | 28,000,000 | 6,437 | 9,046 | 4,394 |
| `duplicates` | 28,000,000 | 1,200 | 2,500 | 1,199 |
| `tiny-bank` | 28,000,000 | 2,105 | 3,631 | 2,072 |
| `segments` | 28,000,000 | 6,576 | 9,220 | 3,525 |
| `gauss` | 2,800,000 | 20,141 | 26,176 | 20,070 |
| `one-hot` | 1,000,000 | 135,574 | 170,467 | 32,832 |
| `uniform` | 1,000,000 | 234,364 | 293,955 | 147,441 |
| `timestamp` | 280,000 | 280,000 | 351,000 | 104,261 |
| Covertype | 286,048 | 186,558 | 234,197 | 27,377 |
| `kdd99` | 494,021 | 6,030 | 8,537 | 3,296 |

All are under the floor itself. The floor is counted with the product's own index.
