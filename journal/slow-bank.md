# A slow bank that made itself slower

## The problem

On one-core 4 GiB machines with 5 million `duplicates` records each, a cold run took 15.4 s. With the 8 nodes
of one bank each stopped for 90 ms of every 100, it had not ended after 600 s. An earlier build with a
smaller bank had taken 143 s. No logs were kept.

We repeated it on one machine: two banks, one of them with 8 nodes of 5 million records, each pinned to a
vCPU and given a 4 GiB machine's heap. The same throttle did no harm there (96 s against 12). This
machine is faster, so we let the nodes run for only 2.5 to 5 ms of every 100, and the run no longer got past
its first round. The cause below is that of the local trial. That the first failure had the same one is an inference.

## The cause

Temporary log lines for each index and each call to a stand-in showed this chain:

1. The full collection before the rebuild took 1.5 s, and the gateway heard nothing for 2.7 s. It lost its
   Raft leadership. The roster forgave only pauses of its own that were over 3.5 s, so it declared seven of eight nodes
   down, itself among them.
2. The deposed gateway sent 27 partitions to the one node that still looked alive, which had no copy of most.
3. That node fell silent too, and every partition went on to further nodes. One moment of trouble
   kept a group's stand-ins going for the rest of the step.
4. Each node now had several builds on its one core. Raft's round trips outlasted the election timeout, and the
   bank had no link for the remaining 200 s.

It was not memory (the largest node held 1 GB), the rehearsal, a call's timeout or the forecast. We had
believed that judging lateness against the bank's median made hedging safe on slow machines. But silence started
stand-ins too, and a gateway that takes over gets half of its answers at once, so its median is zero.

## What we tried

All with 2.5 to 5 ms of every 100. Unthrottled, a run takes 11 to 12 s and builds 8 indexes.

| Build | Indexes begun | Result |
|---|---|---|
| Before | 80 or more | Cancelled after 210 s in round 0, without a link |
| The roster's clock stops while its process is paused; only idle holders stand in, and only while the trouble lasts | 54 | Cancelled after 264 s in round 0 |
| Also the three rules below (chosen) | 12 | Committed after 391 s, same digest |

The second build still had three gateways, two of them deposed, each with its own idea of who was idle. So:

- Only the leading gateway recruits stand-ins.
- A node is idle only after its own share has been sent again, if a call to it failed.
- Patience follows the time that the nodes report for their indexes. A node is late once it trails the median by that
  much, and silence must last an eighth of it, which is half of what a stand-in's index would take.

The slowest nodes had a fortieth of a core, and the run took 33 times as long. With 10 ms of every 100 the chosen
build takes 76 s, with no stand-in and no election. The unthrottled first run before it took 20.7 s.

Waiting for an idle stand-in costs little, since a node's own share takes all its cores anyway. `RecoveryBenchmark`,
once, on 8 vCPUs, against the earlier figures from 16:

| Added to a run | Killed, before | After | Paused, before | After |
|---|---|---|---|---|
| A node | 0.0 s | 0.3 s | 3.2 s | 3.5 s |
| A bank's leader | 3.9 s | 2.3 s | 4.5 s | 4.0 s |

`ShardsTest` and `RosterTest` hold the rules on a simulated clock.

## Reasoned about, not built

- **Longer timeouts.** They only move the slowness at which the chain starts, and delay every real failover.
- **No collection before a rebuild.** Later collections paused for up to 4.9 s, so one of those would start it.
- **A lower system priority for computing threads.** It should keep Raft steady, but runs would yield to any
  other program on the machine.

## What remains

Raft's timeouts are fixed, so in the 391 s run a leader lost its majority 13 times. The nodes work on
through an election, and a new gateway repeats only its own part. But the bank shows as unreachable
in between, and its loads would wait.

## On real machines again

We repeated the first trial with the fix: the same throttle on a bank of 8 one-core machines, beside 13 banks of 3.
The run took 110.7 s against 9.9, with the same list and disclosure. That is one run, on other machines than
the failure, so it supports the inference and doesn't prove it.
