# Loads without a record of who holds what

## The problem

A load must be acknowledged within 10 s of any one failure, by a loader with bounded memory, while 59
other loaders may be keeping every one-core machine busy. Afterwards the bank must get back to three
copies by itself.

## Where copies are

The catalog lists pieces and each partition's order of machines, but not which machine has which piece.
A list of holders for each piece (reasoned about, not built) is wrong as soon as a disk is swapped for
an old one, so nodes would have to check it anyway, and each repair would be a Raft write. Here a node
compares the catalog's list with its own disk, and asks machines in the partition's order for the rest.
With 60,000 pieces, a commit of 1,000 takes 2 ms and the saved catalog is 2 MB.

A stand-in deletes its spare copy only after all three holders have read and verified theirs, under the
same layout. Without that last condition, two machines with different ideas of the layout could each
delete on the strength of the other.

## Busy or dead

A fixed timeout is too long for a dead machine or too short for a busy one. A call here has two minutes,
but after half a second the caller pings, and gives up when a ping goes unanswered for 4 s. When pings
are slow all round, that limit grows to four times the slowest recent one. 24 nodes and 24 loaders on a
machine with a load average over 100 all committed.

## Mistakes found

- **One copy at the acknowledgement.** Nothing repairs uncommitted pieces. In a long load, two disks can
  be lost one after the other, with the bank healthy in between, and the load would commit pieces that
  only the third machine has. I found this by rereading the protocol. Two machines now confirm, and if
  need be fetch, each piece just before the commit.
- **Deleted files came back.** The test that retires a machine then cut its power, and its pieces were
  there again: deletions were not followed by a sync of the folder. That was harmless for answers, but
  not for erasure.
- **A new machine got a third of its share.** The first rebalancing freed the same three partitions as
  first, second and third choice, and one machine can hold a partition only once. It now moves one place
  at a time from the fullest machine to the emptiest that can take it.
- **An aborted load looked like an outage.** Its pieces were gone, so the check before the commit kept
  failing for 30 s. A node that sees the ticket has ended now leaves the answer to the commit.

## Measured

Three real nodes and a stream of 100-row loads (`StoreBenchmark small`), on a shared machine with a load
average of 40 to 260. Without faults, the median was 33 ms and the 99th percentile 161 ms over 1,000
loads. With each node killed in turn, the slowest load took 0.7 to 1.4 s. With each paused, it took 4.6
to 6.2 s, most of which is the wait for a ping.
