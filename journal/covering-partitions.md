# Counting every partition once while nodes fail

## The problem

A neighbor list that counts a partition twice, or not at all, gives a wrong score with no other symptom.
Nodes die, lag and restart in mid-run, and replies come late or twice.

## Options

- **An index for each partition.** Failover is trivial, but four thin indexes give looser bounds than one,
  on every night. Not built.
- **Answers tagged with any set of partitions, merged if disjoint.** General, but each record's list must
  carry its set. Not built.
- **Fixed groups** (chosen). A run splits the partitions once, by first-choice node. A group is answered by
  that node for all of it, or by one stand-in a partition, and never by a mix. A record's progress through
  the bank is then one number. A dead node's work goes to four machines, which each index a quarter.

Hedging is the same mechanism, started by lateness instead of a failure. Lateness is judged against the
bank's own median, so a bank of slow machines doesn't double its load.

## State that may be lost

Nodes hand records to the gateway through a log that only grows, and the gateway says how much of it it
has. The coordinator does the same with candidates and verdicts. So any reply may be lost and any gateway
replaced, and there is no recovery code beyond "send from zero". A bank never offers a judged record again,
so a round's scores go into the ledger before any bank hears of them. Before it certifies, a gateway checks
each of its judged records against the list, and that no node used a stricter cut-off than the list's.

## What went wrong

About 1,800 simulated seeds found no wrong list, but a review did. A node takes records off its queue and
then reads their ids; if that read hit a damaged piece, the node dropped the run's state, as intended. But
a retry already waiting its turn still held the old state, and answered that nothing better was left. The
record was lost and the list certified. A shard whose step failed now refuses all further steps, and a test
holds that.

The simulation found a smaller flaw. Only scores are saved, so a leader that took over in
mid-round could choose a different batch, and each such failover could disclose one batch more. Our first fix,
ordering `classic`'s first batch by a hash of the id, addressed the wrong cause. Banks now offer their logged
but unjudged records again before anything new leaves; [simulation.md](simulation.md) has the details.
