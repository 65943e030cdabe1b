# Small loads, and taking a load back

Written afterwards from the commits 7efe9f3, fa27567 and d66e065. They kept no timings of the alternatives, so this has none.

## Bundles

A small load wrote three files for each partition, 720 in a bank of 60 machines, however few its rows. It is now one
file on three machines. The load's check had to visit every partition anyway, to count replaced rows, so each
partition's slice travels with that check. Partitions later merge the slices of many loads at once, under one ticket
for each node. `SpreadTimer` waits until that cost is shared by 16 loads or by 64 KiB a partition.

Bundles were first meant for a few rows. But on one core, a connection to each of 60 machines cost a deletion of 3
million ids as much as everything else. So they now cover pieces up to 384 KiB, go out side by side, and each concerns few
machines.

The price: slices wait on the nodes' heaps, a restarted node fetches them again, and no row of a bundle is erased before
it is spread. So spreading stops waiting at 256 bundles, at 8 MiB a partition, and after an hour.

## Undo

An undo is a new load that gives each id its previous row, so it changes no snapshot. Compaction destroyed both things
that this needs: merging loses which load wrote a row, and erasure loses the row before it. While a load can be undone,
compaction now writes each row's origin and moves the previous rows to history pieces.

The price is that a deleted row stays on disk for a day longer. `aloof compact --end-undo` gives up the undo to erase at once.

## A test that stopped testing

`KillEveryStepTest` cuts the power after each step of merging 16 loads. It later failed its own check of which steps it had
struck: the loads had come to straddle a turn of the compactors, and the merging had been written before the first cut. It now
looks for a start at which no merge has begun by the last load.
