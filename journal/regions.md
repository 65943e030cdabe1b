# Open records stay on the nodes

## The problem

The solver scaled with records, but not with open records. Whatever a node couldn't settle went, with its vector, to one gateway
thread, and from there to every node, pass after pass. On 28 million `niches` records that took 15 times as long as `cards`, and
disclosed 103,450 records where about 9,000 would do. On 975 million of a like kind, two million records were queued at the gateways after five minutes.

Figures here are from `SolverProfile WORKLOAD 14 6 333333`, seed 1, in one JVM on a machine whose load was 50 to 250 on 32 cores. Its
times moved by a factor of three from hour to hour, so we steered by counts, which repeat exactly. Times on real processes are in
[the figures](../docs/figures.md).

## Who holds an open record

| Option | Verdict |
|---|---|
| Its own node holds it and drives its searches. A region is only asked for a bound | Not built. A niche's members then never meet in one place, so nobody can hold them behind one nominee |
| Shards push records to the owners | Not built. A paused owner would make every shard look late to the gateway, which would start stand-ins for all of them. Termination also needs care, since a record can be in flight while both sides report none |
| **Owners pull from the shards' logs** | Chosen. A pull is a pure read from a cursor. A lost owner's successor starts at 0, and the shard needs no acknowledgement. The gateway's roster has each log's length, so owners call only shards that have something, and the gateway can check the sum |
| Each owner chooses its own stand-ins | Not built. Sixty owners would make up to three holders index each partition. An owner's step fails instead, and the gateway renews the roster |

## Nothing moves until it pays

A record's region is its own node's until the probes show tight groups. Only then does one shard train a center for each node, from 48 of
its open records a center, and later records go to their nearest center. (Planes [later replaced the centers](large-banks.md).) Earlier ones stay where they are. That is safe because answers of
different regions are never merged, so no record has to be in exactly one. It also means that no map needs to be agreed on or kept
across a failover. `cards` and `gauss` move nothing.

## Candidates are broadcast, not routed

The plan was to route each candidate to the owner of its region. We send it once to every node instead, through a tree of four ways,
and name it by its place afterwards. This was reasoned, not measured:

- Exact searches need the candidate on every node anyway.
- In 40 dimensions a record's nearest foreign candidates lie in any region. Routing would lose most of what they settle, which is 40%
  of the disclosures on a million `uniform` records.
- An owner compares only nominees with the candidates, not their members. At 4.2 billion `niches` records that is 12,000 by a million on each
  node, or about 4 s.

What routing would still save is the probe of each group's nominee on all nodes, about 10 µs a candidate and node.

## Barriers stay

A pass is still two steps that each wait for the bank's slowest node, and a round waits for the slowest bank. We designed a
version in which nodes climb on while candidates are scored, and didn't build it. On `cards` it would go deeper than the run ever needs,
and delay the next survey. On `gauss` a simpler rule gives the same long stretches of work: once a batch has hardly changed the list, the coordinator
says that the cut-off is steady, and banks climb all the way to it in wide passes.

An owner also has to wait for all shards before it groups, or it would search the whole bank for members whose group is still on its way.

## The ledger no longer stores scores

Tokens made this natural. A token is a record's place in the run's disclosure log, so it needs no secret and survives any failover. The gateway
already had to offer logged records again after a failover. It now does so for every logged record that is neither listed nor behind the cut-off. A
new leader therefore needs nothing from the ledger, no id is stored before the commit, and a round no longer waits for a Raft write. The price is that a new leader scores the best
`top` again.

Other banks get no name for a candidate at all. A new leader sends some of the same records again, and they must not count twice as neighbors. We
thought of an opaque token for all to see, but a hash of a bank and a small number can be guessed. Gateways match them by their values instead: equal
records are interchangeable, so counting no more of them than one leader has sent is exact.

The cut-off has no id until only ties are left. So `cards` names nothing but its final list.
