# Records that look isolated on every node

## The problem

Ids are hashed to partitions, so a kind of record with 1,000 members in a bank of 60 nodes has 17 on each.
No node can bound them, and all reach the gateway, which sends each to 4, 16 and then all nodes. We saw it in
a trial of 14 banks of 60 small nodes: 327 MB moved inside each bank, against 6 MB with two nodes. On a real bank of 60 one-core
machines, a warm `planted` run cost the gateway about 9 CPU-seconds and an average node under 3. Most of the
gateway's share was sending, receiving and comparing suspects.

## Options

| Option | Verdict |
|---|---|
| Partition by region | Measured earlier, and not kept: [partition-by-region.md](partition-by-region.md) |
| Relay requests through a tree of nodes | Not built. It moves the same bytes, and each relay is one more thing to fail over |
| Send probes at 16 bits a feature | Not built. Half the bytes, for another margin to prove |
| Compare each suspect with all others in float64 | Not built. About 30 µs a suspect on paper, even with an early stop |
| Index each batch of suspects, and probe it | Built: `solve.Peers` |

The cause is also the cure: if every member of a rare kind reaches the gateway, its neighbors are there
too. Nodes hand over their best bounds first, so one kind tends to arrive in one batch. The gateway runs
the nodes' own index and probe on the batch, so there is no new arithmetic. The list found may overlap what
the nodes answer later, so it gives a bound and a radius but is never merged.

## Result

Two banks of 60 nodes of 200,000 `planted` records, in one JVM:

| | Settled by other suspects | By probing the bank | By foreign candidates | MB inside a bank | Calls a node |
|---|---|---|---|---|---|
| Before | | 129,018 | 12,216 | 323 | 55 |
| After | 111,481 | 26,635 | 3,128 | 177 | 49 |

The list and the records disclosed were the same. A bank of four nodes or fewer skips the step, since its
first wave already covers it.

## The first survey of a cold run

A warm run with [a floor](precedent.md) moved 22 MB inside a bank of 60, and a cold one 109 MB. Before there is any floor,
nothing stops a probe, so the first 7,200 suspects each went to all 60 nodes. Four banks of 60 nodes of 50,000 `planted` records, in one JVM:

| Variant | MB inside a bank | Calls a node |
|---|---|---|
| Before | 106 | 31 |
| Probe only twice as many as are wanted | 90 | 33 |
| Without a floor only each wave's best quarter goes on, and takes are four times as wide (kept) | 56 | 24 |
| The same, with takes 16 times as wide | 52 | 20 |
| The same as kept, with peers from all earlier takes too | 55 | 24 |
| The same as kept, with a quarter of the probes a pass | 50 | 23 |

On `cards` the kept variant moves 31 MB against 60. Takes 16 times as wide made nodes climb over three times as many records. We had expected the most
from keeping earlier suspects as peers, and it gave 2%.
