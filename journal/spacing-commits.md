# A crowd's commits are spaced

## The problem

A day's load should take 5 s on the last machine of a bank of 222, and [took 4.7 to 8.2](the-full-target.md). The leading Raft member, which also ran a loader, [had no idle time](packed-bundles.md#on-machines) in those seconds.
**It now needs about a quarter less CPU for them. What that gains the last load is not measured, and we expect that the aim is still missed on some nights.**

## Where a member's time goes

Three real members had a core each, and one coordinator shared a fourth with a program that played the other 219 machines and 221 loaders. That made their calls to the members, with heartbeats and catalog queries, and sent no rows.
Commits came evenly over a second. There was no delay between sites, no loader beside the members, and no stored pieces. The host's load was about 100 on 32 cores.

Raft's threads had over half of the leader's samples, and the catalog's own work a tenth. Each member keeps one entry in flight, so the three made entries as fast as the leader could take them, and few commits shared one.

## The change

While 32 loads or more have begun in the last 30 s and are open, a member leaves half a millisecond for each between its entries of commits, and at most 100 ms. So the last loads don't wait, and neither does a stream of a few loaders.

The builds took turns three times, for four nights of under 3 s each. The first night after a start is apart.

| | Before | After |
|---|---|---|
| The leader's CPU, s: least to most; mean | 0.87 to 1.26; 1.04 | 0.67 to 0.84; 0.75 |
| The same on a first night | 1.15 to 1.35 | 1.02 to 1.18 |
| A follower's | 0.64 to 1.02 | 0.50 to 0.76 |
| The median load's waits for members, ms | 75 to 149 | 103 to 189 |
| The longest load's | 120 to 487 | 195 to 488 |

**On cores of their own it costs a load about 30 ms.** It pays only where the leader's core is full, as on the trial's machines, which this test didn't reproduce.

What is left of 0.9 s is flat: 0.3 in Raft, 0.35 in calls and sockets, and 0.15 in the compilers. An idle member uses 0.15 s in the same time.

## Options that lost

| Option | Why |
|---|---|
| A relay's batch leaves once all its usual keepers have come | In a simulated bank of 147, over six nights, the median load took 346 ms against 373, and the last 272 against 344. But the last varied from 70 to 880, so that is within the noise. Not kept |
| The expiry shares its load's entry and confirmation | One machine expires. Its extra calls are three reads, a revision, a commit and a confirmation, which by the times above add up to about 50 ms, and a round trip to the coordinators. Not built |
| A loader begins while it stands by | Beginnings are the longest wait above, 50 to 130 ms for the median load. But a load's first revision is what keeps a failed one's late commit from overruling it. Not built |

## What stands in the way

The last load still ends when the slowest machine has done its own work: a loader's 1.2 CPU seconds, a node's 1.2 and the tunnels' on [those machines](packed-bundles.md#on-machines). Nothing here lessens that.
