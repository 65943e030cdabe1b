# Growing to many machines, and a plan for ten times the data

## What could be had

The plan was 60, then 140, then 840 one-core machines. Three attempts to start a cluster got no machines, and
a request for 162 more got 105. We used those: up to 93 held records, 465 million in all. **The full size has not
been run.** The figures are in [docs/figures.md](../docs/figures.md).

## Bottlenecks met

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

We had expected the gateway to be the limit in a large bank, since all of its traffic passes one core. At 60
machines the run still met its minute.

## What to expect at 840 machines (a projection)

Each machine holds the same 5 million records as in our runs, and the coordinator sees the same 14 banks, so
the work of a machine and the number of rounds should stay about the same. From 28 to 430 million `planted`
records, disclosure went from 4,394 to 4,523 and bytes from 22 to 23 MB. What grows is the wait for the slowest
of 840 machines instead of 93, and the chance that one fails in a run. So we expect 30 to 45 s cold. The next
night took 17.7 s here, so its target of 20 s is in doubt.

## Ten times the data

With ten times the machines, 600 a bank, one gateway can't talk to all. The groups of
[covering-partitions.md](covering-partitions.md) nest, so a middle layer of about 25 sub-gateways could each
merge 25 nodes. Nodes become ten times thinner samples of their bank, and the case for
[regions](partition-by-region.md) should be measured again.

With ten times the records a machine, memory decides. The index of 50 million records is 2.6 GB and barely
fits 4 GiB; the 8 GB of records must stream from disk for a cold build, and each probed or exactly measured
record is a random read. In order, we would:

1. Write the index's blocks to disk with a checksum, so that a restart doesn't rebuild and only outer blocks
   need stay in memory. Over 95% of the records here are settled by their block's reach and then only read
   by searches.
2. Carry each climbed record's neighbors to the next night, which removes most of the climbing.
3. Sort a batch's exact reads by place on disk.
4. Let a bank's nodes climb without a barrier between passes.
