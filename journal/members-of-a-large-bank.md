# The members of a large bank

## The problem

In a bank of 222, the Raft leader lost its quorum during the first loads, with 787 threads and 2.2 GB. Half of a member's profile was the chores of its own share of the records.
At the founding, 23 running machines had been taken for silent. We went through all that a member does, for work that grows with the square of the bank.

## The catalog and its health

One catalog with 222 machines, 888 partitions and 222 first loads, on one core of a busy host. CPU milliseconds, warm, one run each.

| | 0.6.0 | [Few pieces](few-large-pieces.md) alone | The changes below alone | Both |
|---|---|---|---|---|
| Pieces | 1,774,000 | 197,000 | 1,774,000 | 197,000 |
| Heap, and a Raft snapshot, in MB | 203, 58 | 13, 6 | 203, 58 | 13, 6 |
| A commit | 43.6 | 5.2 | 4.9 | 3.0 |
| The bank's health, for status and each report | 338 | 72 | 23 | 18 |
| A placement, in each fresh process, cold | 111 | | 15 | |

- A commit went through all of its pieces for each partition. It now groups them once.
- Health went through all machines for each partition, and all pieces six times. It now looks at a partition's pieces only if a holder lacks one or has yet to report on a detour.
- A swap went through the partitions for each bundle, which was 5% of the leader's CPU during a day's load at 222. It now intersects two sets of bits. We did not time that again.
- A placement sorted all machines for each partition. It now does so when a stand-in is first asked for.

## Heads

A node asks for the catalog's head after every change. That held all waiting bundles and open tickets, of which each loader brings some.
With 150 bundles in a simulated bank of 48, the head has 10,585 bytes, and a node's answer now has 350. Clients get neither bundles nor tickets.

| How a member knows which bundles the caller has | Verdict |
|---|---|
| By their count up to the caller's position | Built first. It is exact within one history, but a catalog that was put back could have as many others |
| **By a checksum of those.** If it differs, all are sent | Chosen. Bundles go only when the last of their partitions has spread them, so seldom |
| The member lists those that are left | Not built: 8 bytes a bundle in every answer |

## Heartbeats

Each went through the roster three times and the layout once, and read the head under the lock of commits and snapshots. They now share one summary, which is renewed when a machine's state changes and ten times a period.

Two faults can explain the silent machines. We found them by reading, and did not reproduce that founding. A member took the bank's pace from the catalog, which is empty until the founding, so it allowed
3.5 s of silence to nodes that beat every 3.47 s. And the 30 s before a machine's copies are moved did not grow with the period, so they were under nine heartbeats. They are now 30.

## Compactions

All machines get the same work at the same moment. A simulated bank in which each machine loads one bundle, until all are spread. The calls are the busiest member's:

| Machines | Compactions at once | Simulated seconds | Heartbeats | Other calls | Calls being answered at once |
|---|---|---|---|---|---|
| 48 | 16 | 11 | 531 | 217 | 18 |
| 96 | 16 | 15 | 960 | 546 | 37 |
| 222 | 27 | 22 | 1,332 | 1,299 | 85 |

A fixed number was our first plan. But a first expiry has every machine rewrite its share, so erasure would take 28 times as long with eight turns among 222. An eighth of the bank bounds that at eight times.
The catalog decides, so the bound is exact, and a ticket stops counting after a minute, so a dead machine holds up no other. Background work that finds no turn doesn't wait for one, since a run may have begun by then.

## No share for the members

| Option | Verdict |
|---|---|
| A setting at setup | Existing banks would stay as they are, and seats move |
| Retire the members as holders | A retired member hands its seat on |
| A smaller share | It keeps the index, the chores and their memory |
| **The layout lists the spared, and the leader keeps that list equal to the seats** | Chosen. The records move as after a retirement |

Sparing three machines adds 3 / (N - 3) to the others' work. Heartbeats alone had cost a member about N / 600 of its core. Those meet at 44, so it begins at 48, and ends under 40. That limit is reasoned, not tuned.

A new bank's members bring no partitions. With 888 partitions on 219 machines, twelve would have five where the others have four, and every run waits for those. An existing bank has that unevenness, as one that has grown does. At 222 it moves 47 of its 2,664 copies of partitions, and a new seat moves 12.

On real processes, a bank of 48 with 2 million records of 0.6.0 was upgraded. Its members were empty within half a minute of its being ready, and a run gave the same digest as before.

The simulation's banks are too small to spare anyone. With the limits cut to 7 machines and 2 compactions, and banks of up to 9, all of 320 seeds passed: 200 plain, 60 with runbooks and 60 with restores.

## On 222 machines

One run of d8bdc494 on one-core machines with 4 GiB, each loading 25 million generated `payments` at once. That build also has the new transport and the catalog's batches, so the gain is not this entry's alone.

| | 0.6.0 | Now |
|---|---|---|
| The founding | 23 taken for silent | 23 s, none |
| First loads: half; 90%; the last | 219 within 13 minutes, and then the bank fell | 533; 571; 587 s, with no election and no failed load |
| Pieces | 1.6 million | 194,472 |
| A member's memory and threads | 2.2 GB, 787 | 0.3 GB, at most 144 |
| A restart of all, with a warm page cache | Not after four minutes | 32 s |

The members used 72 to 99 CPU seconds. The fullest machine used 2.7 GB, although its loader had no trimmer yet.

Spooling took 115 s. Then nodes were idle for 41 to 62% of the time: every loader has pieces for the slowest machines, of which one waited for its disk 63% of the time and several lost 45% to their hosts.
A bank of 4 beside it took 392 s. To get below that, a slow machine's copies would have to follow after the commit.
