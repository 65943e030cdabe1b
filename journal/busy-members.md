# Keeping a leader on saturated cores

## The problem

In a first load with a loader on every one-core machine, banks lost their leader for some seconds and status said `DOWN`. Raising the election
timeout to 2.4 s had only made that rarer. To reproduce it, we pinned three members to a core each, with twelve loaders of 300,000 `cards` records beside
each, and asked for the status from another core for the first 100 s. The leader's log said "Lost leadership": it had heard from no follower for 3 s.

We had guessed that followers stood too early. It was the leader that stepped down, and two of our own choices made a slow round trip look like silence:

- Only one heartbeat was under way at a time, so the gap between two was a whole round trip.
- An answer later than 3 s was thrown away.

## What changed

Heartbeats now leave every 300 ms whether or not the last one is answered, and an answer counts for 10 s. Only a sudden stall of 2.4 s
ends a term, and a dead leader is noticed as soon as before. `RatisLogTest` raises the round trip to 4 s, which the old code did not survive.

The other half is to make stalls rare. The kernel shares a core by threads, and a loader had up to 16 encoding at once. On one core it
now encodes on its main thread, and every loader runs under `nice -n 5`.

| Build | Status answers | `DOWN` | Elections | All 36 loads, seconds |
|---|---|---|---|---|
| 0.2.0's loader and Raft | 32 | 2 | 1 | 198, of which 30 shared the cores with a build |
| All of the above, with [packed pieces](packed-pieces.md) | 40 | 0 | 0 | 106 |

These are single runs, and we did not time the changes one by one.

## Not built

| Option | Against it |
|---|---|
| A longer election timeout, or a follower that first asks the leader whether it lives | Every real failover would take 6 s or more, of the 10 in which a load must go on |
| A socket thread and connections for Raft alone | A server can't tell Raft's connections from others before TLS, so it would need another port |
| `nice -n 19` | A loader beside a run would be silent for the 5 s that close its connections |
