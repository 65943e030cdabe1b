# One feed from the ledger to each bank

## The problem

A bank must learn five things from the ledger: a snapshot to pin, a run that it may answer for, a
run that has ended, a list to serve, and a snapshot to release. It can miss any of them, by being
away or by changing gateways, and the coordinator can change between any two.

## Options

**A call for each event** (reasoned about, not built). Each of the five needs its own record of which
banks have heard, which must survive a coordinator's failover, and its own catch-up.

**A copy of the history** (built). Every change to a run or snapshot raises the ledger's revision.
A gateway's hello names the revision that its bank holds, and the leader sends the pages after it.
The bank commits each page to its own Raft log, and everything else follows from that copy: a run is
registered if the copy says that it is running, a pin is released if the copy says that its snapshot
is gone, and lists are read from it. A bank that was away for a month takes the same path as one that
is a step behind, and the leader remembers nothing. The ledger and the copy are one class, `History`.

## Cutting snapshots

The first plan had one cut at a time, so that a later version never holds an earlier position. A
queue in the ledger gives that, but a cut that waits six hours for one bank would then keep every
later cut from starting at the other thirteen. The order only matters within a bank. So each page
comes with the open cuts in version order, the gateway pins them in that order, and the catalog
refuses to pin a version below one that it has pinned.

The solver doesn't wait for the whole cut either. Its call to a bank goes out when that bank has
pinned, and the ledger's entry for the finished cut is written beside the first round. Only the
commit needs it. That takes one ledger write off every run's path, and lets the other banks build
their indexes while one is away.

## What it costs

On 3 banks of 3 nodes on one loaded machine (load average 43 to 55 on 32 cores), one gateway's traffic
record showed 21 ms from a run's page to the reply with its pin, and the first solver call 4 ms
later. Six `cards` runs of 90,000 records spent 15 to 67 ms outside the solver's phases, and the five
warm ones took 0.46 to 1.07 s in all.

Lists are kept for good and a Raft snapshot holds them all. By columns an entry with an integer id
takes 19 bytes, and ten years of nightly lists of 1,000 take 70 MB (`HistoryTest`). Equal lists are
stored once. Files beside the log would keep memory flat, but need their own replication and repair;
at 7 MB a year that was not built. A nightly `top` of 100,000 would need it within a year.
