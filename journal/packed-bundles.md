# A day's bundles are stored packed

## The problem

A day's rows were unpacked and verified three times: by each of a bundle's two holders, and by the machine that checks the slice. The holders also wrote 55 MB each where 31 had come, and threw away as much heap.
On machines, a load cost the mean one about 3 CPU seconds: 1.2 for the loader, 1.0 for the node and the rest for tunnels and the kernel. The last load is the slowest machine's, so only less work shortens it.

## What we chose

From 4 MiB a load on, a bundle holds its slices as they travel, with a CRC-32C for each in the table that names it. A holder checks those and writes the bytes. The load's check still unpacks and verifies every slice before the commit, so nothing unreadable is listed.
The price is that the packing is now a stored format, whose bytes a test pins.

We first packed all bundles. An old test then no longer found its secret on the disks before the erasure, and others like it would have passed for the wrong reason. Slices of a few rows gain nothing either. So small loads keep plain bundles, and now send them as they are.

## On one host

Four nodes with 888 partitions, each on a core with its loader, and a million stored `payments` each. The host's load was over 100 on 32 cores. The builds took turns three times, for two nights of about 305,000 rows. "Now" has the first four changes below.

| | The last load, s | Loader; node, mean CPU s |
|---|---|---|
| Before | 2.7, 2.4; 2.8, 2.9; 2.3, 2.3 | 0.97; 0.86 |
| Now | 2.0, 1.9; 2.1, 2.2; 1.8, 2.4 | 0.90; 0.68 |

| Change | By itself |
|---|---|
| Packed bundles | In one profiled night each, a node's storing fell from 0.28 s to 0.05, and its collections from 0.37 to 0.16. The node took 0.63 s against 1.04 |
| A loader that stands by may unroll and inline as usual, since it compiles ahead | 0.77 and 0.86 s against 0.84 and 0.93, for a repeated load, which sends nothing. Two later runs showed no gain |
| A builder keeps its counts and its last slab at hand, and packing has loops that become vector code | 0.60 to 0.75 s against 0.70 to 0.94, in three such loads each |
| A loader that stands by has each member note its start | A member's first load outdated the expiry's count, so a first night after a restart counted again. Shown in the simulation, and not timed |
| A load makes 7 calls to the members, not about 19 | Counted from the code, after the trial below. Not timed |

## On machines

One-core virtual machines with 25 million `payments` each, among 500, with these changes but the last and with [relays](relays.md). Each figure is one night.

| Half; 90%; the last, s | Earlier trials | Night 2 | Night 3 | Night 5 | The peak |
|---|---|---|---|---|---|
| The bank of 221 | 11.3; 15.1; 23.6, [on a much older build](a-bank-of-222.md) | 4.9; 5.6; 6.3 | 5.5; 6.5; 8.2 | 4.5; 5.1; 6.1 | 9.9; 12.4; 15.0 |
| A bank of 40 | 4.6; 5.4; 7.3 | 2.8; 3.2; 4.0 | 2.5; 3.1; 3.6 | 2.8; 3.7; 4.1 | 6.4; 7.5; 8.5 |
| Forty banks of 4, which send pieces | | 2.8; 3.4; 5.4 | 3.0; 3.7; 4.0 | 3.2; 3.8; 4.4 | 5.6; 6.8; 8.8 |

The machines differ between trials, and the first row has many other changes. **The largest bank still misses its 5 s, and its 12 at the peak. It never ran without relays on this build, so we don't know what they gain.**
The limit is about 2 s. Night 2's counters and profiles show what the large bank adds to the bank of 40:

- **Half a second at the start.** Its machines were 59% idle in the first second, against 14%, while the members answered 221 loaders at once.
- **Over a second at the end.** The median node had stored its last copy after 2.9 s, and the median load ended after 4.9. The leading member had no idle time for 6 s: it ran a loader too, and lost a third of its time to its host.
  Its catalog was the smaller part. The rest was the price of calls, and 0.4 s of compiling.
- **Each load waits for the slowest of 218 checkers and 15 relays.** The last machine was busy for 5 s, and lost a fifth of that to its host.
- A node took 1.2 CPU seconds. Of that, 0.2 went to ids that pass the filter by chance and are then sought in 221 pieces.

A load made more calls to the members than the simulation shows. A command asks all three where the members are, every 2 s. It asked the two followers every 200 ms while the leader waited for the ledger, and read the bank's profile twice.
Now a loader that stands by asks the first while it waits, the followers are asked each second, and one file's load reads the profile once.

## What lost, or is left

| Option | Verdict |
|---|---|
| The usual compiler thresholds for a loader that stands by | 0.92 and 1.11 s against 0.77 and 0.86. It was still compiling during the load, for 0.36 s |
| Beginning the load while it stands by | It would hide the first half second, but a wait that is given up would leave an open load. Not built |
| A filter twice as large | About 0.2 s, for 60 MB more of heap on machines that already page. Not built |
| That filter for the join of ids before a run | About 0.06 s, reasoned. Not built |
| Sparing slow machines the relay's part | Only those that call themselves slow are spared. A slow processor doesn't know it |

A loader's 0.9 s stay flat: a third for reading and routing, a third for encoding, hashing and packing, and the rest for sending and cold code. SHA-256 is 0.07 of it, and must stay so that a repeated load is known.
