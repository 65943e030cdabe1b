# A first load at the pace of the slowest machine

## The problem

Sixty loaders on sixty one-core machines took 190 to 236 s for 300 million `cards` records. The goal is 100 s. We suspected that index building began in
mid-load. It hardly did: it had 1 to 3 s of a node's CPU. Nor was a link the limit, as [we had thought](packed-pieces.md). The median machine was idle for half
of the time, while one or two were never idle. Every loader has pieces for every machine, so **the load takes as long as the slowest machine's CPU work**.

Those machines are not slower at arithmetic: unpacking took 2.5 s there and 2.4 on average. Their socket threads cost twice as much, and the host took up to an eighth of
their time. Which machines are slow changes from one load to the next.

## The roofline

Each machine makes 5 million rows, receives 1.5 GB packed, sends as much, and writes 2.76 GB. CPU seconds are means of 30 machines, from async-profiler.
"After" is the build of step 2 below, the last that was profiled. The limit keeps the measured loops, and reasons 1 GB/s for TLS and sockets.

| Work | Before | After | Limit |
|---|---|---|---|
| Loader: generate, route, encode, hash, pack | 9.0 | 9.8 | 8 |
| Loader: calls and sockets | 11.9 | 9.7 | 0.5 |
| Node: calls and sockets | 26 | 14 | 2.5 |
| Node: unpack and verify | 4.1 | 3.9 | 2.5 |
| Node: write and sync | 10.1 | 3.4 | 3 |
| Node: warm-up, indexes and other chores | 6.7 | 1.1 | 0 |
| Compiling and collecting, in both | 17 | 11 | 4 |
| The tunnel, the VM's own processes and stolen time | 29 | 22 | 15 |
| All | 114 | 75 | 36 |

The slowest machine needs 1.4 to 1.8 times the median's CPU, so the limit for the load is about 60 s.

## What changed

Each row is one load, on top of the row before. The machines' noise is as large as most single changes, and the hour that we had them did not allow one load for each.

| Step | Slowest loader, s | Median machine's CPU | Slowest's |
|---|---|---|---|
| 1. Before, on fresh machines; and again, with the profiler | 258; 213 | 135; 111 | 247; 213 |
| 2. The warm-up waits, pings are shared, spare copies are evicted, relays don't ask for room, with the profiler | 137 | 76 | 136 |
| 3. Loaders ask for less, members and slow holders don't relay, fewer hand-overs between threads | 121 | 75 | 118 |
| 4. Quicker unpacking, and the compiler flags and read buffers below | 141 | 75 | 138, on a machine that had taken 64 |

The loads with the profiler began before all nodes had finished starting. On a second set of machines, in this order and with default flags:

| Build | Last receipt, s | Last exit | Median machine's CPU | Slowest's | A run at once |
|---|---|---|---|---|---|
| New, on fresh machines, without the fix of new keys | 125 | 133 | 90 | 119 | |
| New | 124 | 130 | 81 | 124 | |
| Old | 200 | 207 | 120 | 187 | 15.7 |
| New | 106 | 115 | 79 | 107 | 26.3, with the same digest |

A loader exits after saving its class archive, which only an installation's first load does. No term of the catalog ended during these four loads.

What the profiles and counters say of each change alone:

| Change | Gain | Cost |
|---|---|---|
| The warm-up waits for the load's end, and indexing sits out a lull of 30 s while a load is open | 4 s and most of 5.6 s of compiling. The warm-up had lasted up to 64 s | A run asked at once is 11 s slower |
| Second and third copies leave the page cache once synced | Writing fell from 8.6 to 1.7 s, for 0.3, since the next piece reuses the pages | The second choice's index and a stand-in read from disk |
| Waiting calls share a ping, any answer counts as one, and a large piece waits 1.5 s for its first | Not separable from the next row: together 12 s of a node's calls in step 2 | A silent machine holds up a large piece for 5.5 s, not 4.5 |
| Relays, and loaders with under 3 MiB on the way, don't ask for room | Half of a piece's calls | Up to 3 MiB for each loader waits, packed, at a slow node |
| Members and slow holders don't relay | A member sends 0.55 GB, not 1.4, and the slowest others 0.9 to 1.3 | The quickest send up to 2.5 GB |
| A server hands a call to another thread once | An empty call on one core, both ends: 670 to 730 µs before, 580 to 660 after. On a busy core we saw no difference | Requests are parsed on the socket's thread |
| A calm loader asks the catalog every 10 s, not 2 | 24 calls a second for the three members. Counted, not timed | It finds a dead machine by its own ping |
| A new key is never taken for resumed | 18 of 60 loaders had repeated their first call to a busy member, and then asked three machines about each piece. They used about 3 s more | |
| Unpacking in three loops | 215 to 140 ns a row, on one core here | |

## Not kept

| Option | Why |
|---|---|
| Usual compiler thresholds for gRPC in nodes, and for the first tier in loaders | 4% each between groups of machines in one load, and nothing when all had both |
| A smaller heap for loaders, socket reads of 256 KiB, a cache of certificates' names | No gain above the noise |
| Choosing the relay by single requests' times | It did not relieve the slowest machine. Each node now reports its own average |
| A scrub at an eighth of its pace during loads | It saves up to 1.7 s, but `StorageFaultTest` showed that damage in an open load is then found too late. The loads of the second table still had it |
| Pieces twice as large (reasoned) | A load's digest depends on where its pieces end, so a key repeated after an upgrade would be refused. Most of what is left in the sockets is for each byte |
| Sending a slow machine's third copies elsewhere (reasoned) | About 15 s, but it must fetch them afterwards, beside its indexing |

## Left

The goal is missed by 6 to 25 s. On the slowest machine the tunnel, the VM and the host take 30 to 45 s. The largest part that is ours is gRPC and Netty, at
eight times the limit, spread over hundreds of methods with none above 1 s. Pieces would need a plain stream of their own to get much closer.

One loader is bound by its own core: 12 to 21 s of CPU for 3 million rows, and 4 to 6 s for as many deletions, the same work on two machines at different times.
Of a deletion's 5.2 s, compiling takes 1.5, the start 0.9, reading the CSV 1.0, and encoding and calls 1.2. We did not improve either.
