# Growing to many machines, and a plan for ten times the data

## The steps

We grew in steps: about 90 one-core machines with one bank of 60, then 140 in uneven banks, then all 840. The
figures are in [those of 0.1.0](figures-of-0.1.0.md).

## Bottlenecks met at 90 machines

- **Probing thin nodes.** On one machine with a bank of 60 nodes, probes were the dearest rung (1.4 of about
  5 core-seconds per million), because each record probed 24 cells on every node. The count is now for the
  whole bank ([the-ladder.md](the-ladder.md)).
- **Reading and indexing.** On a 4 GiB machine a cold index takes 4.7 s a node, against under 2 s on an idle
  large machine, and a third to a half of the run's compute. A node stores 2.5 GB with its copies, beside a
  1 GB heap, so we suspect that part of its share comes from disk. We did not separate the two causes.
- **Waiting for the slowest.** In a 20 s `planted` run a node computes for 7.5 s on average. Every pass of a
  survey waits for a bank's slowest node, and every round for the slowest bank. The machines' speeds differ by
  up to a factor of two.
- **The large bank's rounds.** With one bank of 60 among banks of 2 or 3, the later surveys took 10 s against
  7 s. We guess that the large bank is asked for too few records at first, since offers are split by bank and
  not by size, but did not confirm it.
- **A new leader started with tiny batches.** It counted only its own candidates as scored, so a run with the
  leader killed took 18 rounds instead of 7. It now counts the saved scores too; we did not repeat that run.
- **`gauss` took 637 s**, against a target of 600. Half of its compute is exact searches, where no cell can be
  skipped, and 494 s of the wall time is in surveys: a node computes for 212 s on average and waits for the rest.
- **Loading** took from 50 s in a bank of 3 to about 4 minutes in the bank of 60, for 5 million records a machine, with the generator,
  the loader and the node sharing one core.

From these runs we projected 30 to 45 s for a cold run at 840 machines, reasoning that a machine's work stays the
same and only the wait for the slowest grows. That was too low, because it left out the gateway.

## At 140 machines

- **`gauss` fell from 637 to 414 s**, on more records, through [deeper probes](the-ladder.md) and
  [a 16-bit sieve](exact-rung.md). A node still computes for only 140 s of that, and waits for the rest.
- **A bank ten times slower never finished**: [slow-bank.md](slow-bank.md).
- **A bank of 60 among small ones** showed the gateway's load, and led to [thin-nodes.md](thin-nodes.md). During its first load, that
  bank's Raft group went through nine elections in a minute, with generator, loader and node on one core. No load failed.

## At 840 machines

The first three cold runs took 69.6, 50.4 and 48.3 s. An average node computed for 8 s of the last.

| Seconds | 140 machines | 840, `63099c4` | 840, `d803838` | 840, `d803838`, warm |
|---|---|---|---|---|
| Index and first survey | 9.7 | 13.1 | 22.1 | 6.9 |
| Later surveys | 7.3 | 22.8 | 12.5 | 10.8 |
| Probes for candidates | 3.2 | 9.1 | 7.8 | 8.1 |
| Exact scores | 1.4 | 2.4 | 2.5 | 2.7 |
| Whole run | 22.4 | 48.3 | 45.8 | 29.4 |
| An average node's probes | 1.9 | 3.3 | 1.2 | 0.8 |

We had time for one change on the running cluster, and bet on the waits. A bank of 60 made about 120 passes over its
nodes, each as slow as its slowest. So a large bank now starts with a wider beam, and sends a small batch to all
nodes at once. Deep probes, which had switched themselves on, now run only where cells can't be skipped: on `planted` they
cost more than the exact searches that they spared. In a trial of 840 small nodes in one JVM, passes fell from 117 to 71.

**It gained 3 s of 48.** Nodes' probes fell to a third and later surveys to half, but the wider beam moved that
work into the first survey. We had also misread our one profile: the node that we sampled had time to spare, but it was not its
bank's gateway. CPU readings of all machines in a warm run then showed the real limit. The five busiest were all
catalog members, at 43 to 55% against a median of 9%. A gateway takes in about 55,000 suspects, sends each candidate to
up to 60 nodes and merges their answers, through TLS and a tunnel, on the core that also scans its own share. Every
round waits for the slowest of 14 such gateways.

That is why the next night, which saves the nodes most of their work, takes 29 to 40 s and not 20. What we would
try, none of it built:

1. Give the gateway no partitions of its own, or a second core. The second needs no code.
2. Remember at the gateway which suspects were settled by their peers, so that they aren't handed over each night.
3. Probe a candidate on 4 nodes before 16. Two thirds of `planted`'s candidates are ordinary elsewhere, and each of 16 nodes returns
   51 distances for them.
4. Let a bank's surveys run on while candidates are scored, so that a round doesn't wait for the slowest bank.

A first run on fresh processes takes about 20 s more. Nodes rehearse their own part, but the index time doubles in that run, and
a rehearsal runs none of the code that talks to 60 nodes.

## Back to one bank of 60

We built none of those four. [Notes of searches](search-notes.md), [the precedent](precedent.md) and
[a thriftier first survey](thin-nodes.md) cut the gateway's exchanges instead. The rest of the machine budget allowed only one large bank
among small ones, where the next night fell from 11.6 to 16.3 s to 7.1 to 7.7 s.

| Seconds of a next night, the middle turn of each | Before | After |
|---|---|---|
| Index and first survey | 3.8 | 3.0 |
| Later surveys | 3.8 | 0.5 |
| Probes for candidates | 3.7 | 2.0 |
| Exact scores | 1.3 | 1.3 |

The gateway is still the limit. In one such run its threads took 1.5 s for the bank's bounds and merges, 1.5 s for its own share of the records, 1.2 s
at the sockets, and 0.6 s each for collecting, compiling and the tunnel. An ordinary node took 1.1 s in all. Encoding the same
points for 60 nodes is about a sixth of its samples, and would be the next thing to remove.

## Ten times the data

With ten times the machines, 600 a bank, one gateway can't talk to all: it is the limit at 60. The groups of
[covering-partitions.md](covering-partitions.md) nest, so a middle layer of about 25 sub-gateways could each
merge 25 nodes. Nodes become ten times thinner samples of their bank, and the case for
[regions](partition-by-region.md) should be measured again.

With ten times the records a machine, memory decides. The index of 50 million records is 2.6 GB and barely
fits 4 GiB; the 8 GB of records must stream from disk for a cold build, and each probed or exactly measured
record is a random read. In order, we would:

1. Write the index's blocks to disk with a checksum, so that a restart doesn't rebuild and only outer blocks
   need stay in memory. Over 95% of the records here are settled by their block's reach and then only read
   by searches.
2. Sort a batch's exact reads by place on disk. They are [prefetched](larger-than-memory.md) already.
3. Let a bank's nodes climb without a barrier between passes.
