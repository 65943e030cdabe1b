# A night's loads in a bank of any size

## The problem

Every machine loads 250,000 arrivals at once, and the oldest day expires. In 0.6.0 that took 5.7 s in a bank of 3 and 11.9 s in one of 40, and 12 and 34 s at the peak. Three copies should cost 2 s.
A review blamed the calls, which grow with the square of a bank, the repeated commits, the expiry's hold, and the wait for the slowest holder. **The aim was 5 s in any bank up to 222, and it is not met.** [A later entry](two-copies-for-the-night.md) goes on from here.

Unless machines are named, figures are from five cores of a host whose load was 20 to 300 on 32, with `payments` files, loaders that stood by, and young, nearly empty banks. CPU seconds varied by a quarter between sittings.
"Now" includes [the new transport](the-price-of-a-call.md), except where noted.

## Results

A bank of three, with a core for each node and its loader. The builds took turns, twice. Ordinary nights are two a turn, of about 305,000 rows.

| | 0.6.0: last load, s | Loader; node, CPU s | Now | Loader; node |
|---|---|---|---|---|
| Ordinary | 3.7, 3.7, 3.8, 3.8 | 1.8; 1.6 | 2.7, 2.8, 2.4, 2.5 | 1.1; 1.1 |
| The peak, 779,000 rows | 7.3, 6.9 | 3.4; 2.7 | 5.1, 6.1 | 2.2; 2.0 |
| Without standing by, 247,000 rows | 6.6, 5.6 | 4.2; 1.4 | 4.9, 6.1 | 3.7; 1.2 |

Fifteen machines, three to a core, on one night each and both still over gRPC: the last load took 18.5 s in 0.6.0, and 11.6 with most of the changes below. A loader took 2.2 and 1.35 CPU seconds, the mean node 3.1 and 2.1, and a member 4.3 and 2.9.
With the new transport and all changes below, that night took 8.0 s, and those three 1.0, 1.5 and 1.7 CPU seconds.

Counts in a simulated bank, where loads end within a second of each other and a log entry takes a few milliseconds:

| Machines | Commands: 0.6.0; now | Log entries | Catalog queries | Counts for the expiry, in the night | Slices' calls |
|---|---|---|---|---|---|
| 8 | 24; 17 | 24; 16 | 22; 15 | 8; 0 | 64; 64 |
| 40 | 120; 81 | 120; 73 | 166; 83 | 80; 0 | 1,600; 1,600 |
| 222 | 661; 445 | 661; 262 | 670; 222 | 444; 0 | 49,284; 48,618 |

Each load also reads the revision once now. The ledger's writes were shared already.

**On 222 one-core machines** with 25 million records each, before the last change to the checks below, half, 90% and all loads had ended after 10.2, 13.6 and 20.7 s. At the peak it was 19.7, 25.0 and 58.5 s, and in a bank of 4 beside it 5.2 and 9.8 s.
The members were a third idle. A node used 4.5 CPU seconds and a loader 1.6, and the last machines were those that needed twice that for the same work.

## Each change

| Change | By itself |
|---|---|
| A member has one entry in flight, and what arrives meanwhile makes the next | 445 commands in 262 entries above. With a log that takes 100 ms, 200 commands take at most four entries |
| A loader reads the revision just before its commit | No commit is repeated, where nearly all were. The member can't do that for it, since the point is to show that the sender still lives |
| An expiry counts ahead, and its count outlasts loads that touch no row so old | No hold, and no count in the night. Each check finds the earliest time that its load adds or hides. `LoadBook.spare` has the proof |
| Integer ids are tested for card numbers by arithmetic | 0.51 s of a loader's 2.07 became 0.02. Nobody had suspected it |
| The loader's own machine keeps its bundles | Three copies cross the network in place of four, and in a bank of three 2 in place of 2.7 (counted). A lone loader now has one core do what three shared |
| The keeper hands the slices on as they came | It no longer reads, verifies and packs a day again. Packing alone is 0.09 s |
| Two synced copies acknowledge, and late checks and puts go to another holder too | In the simulation, a machine that takes a minute for each call delays a load by under 6 s. It does nothing for that machine's own load, which ends last |
| Units are sampled on the loader's machine, in runs of rows | All loaders asked partition 0. Reasoned, not timed |

The checks, as a node of the bank of 222 meets them: 888 slices against four partitions of 6.3 million rows, in one warm process. CPU seconds:

| | Slices of 280 rows | Of 230 | Of 840 |
|---|---|---|---|
| 0.6.0, in 140 pieces | 0.86 | **6.3** | 1.64 |
| The filter also serves under 256 keys, and empty pieces are left out | 0.70 | 0.74 | 1.41 |
| It has five bits a key, and half as many words again | 0.32 | 0.51 | 0.65 |
| The same in 222 pieces, as after a real first load. On machines this took 1.0 s | 0.55 | 0.46 | 0.82 |
| The filter names the pieces to join, and a probe guesses its block | 0.18 | 0.16 | 0.40 |

## Options that lost

| Option | Why |
|---|---|
| Slices through a grid of relays, for fewer calls | Each machine needs rows from each loader, so only a second hop can save calls. With 888 partitions on five nodes, sending the slices in 222 calls or in 5 cost a node 1.30 or 1.32 CPU seconds at 244,000 rows, and 1.71 or 1.58 at about 300,000. Another copy of the bytes costs 0.3 s, and more through tunnels. Not built |
| The third copy only after the night | With none at all, a node took 1.00 s in place of 1.30, and the last load 2.6 s in place of 3.3. But each night's records would be on two disks for a minute, just when a failure is likeliest |
| Bundles at the peak too, in banks of up to 90 | With 250 partitions, the last load took 8.3 and 7.6 s against 8.7 and 7.4 as pieces. They save a sixth of the CPU, which the spreading then spends |
| A third copy trails after 100 ms, whatever the cause | Old fault tests failed, and rightly. A dead holder's copy then waited minutes for the holder's replacement. It trails now only if that machine answers a ping, and a small one only after 1.5 s |

## A node that was killed

In the bank of 222, the first machine with records grew from 1.1 to 3.3 GB and 492 threads while the loaders were getting ready, and the kernel killed it. We have no stack.
The likely cause is the expiry's count, which then began beside the rehearsal. A caller that is short of CPU takes most of a bank for silent, and their partitions went to the few machines that it had heard, which began to fetch them.
`DayLoadTest` shows that path. Reads now stay with a partition's holders unless the catalog says that all are down, and the count follows the rehearsal.

## What stands in the way

Of that node's 4.4 CPU seconds, the checks' joins were 1.0, storing three copies 0.6 and the sockets 0.45. The rest is not the load's own:

- A full collection took 0.55 s. A night's messages and slices pass the heap's slack of 224 MiB.
- The compiler took 0.5 s, since only a night runs this code.
- The index followed the commits for 0.45 s, while loads were still running.

The kernel and the host took another three tenths of the core. A loader's 1.1 s are 0.3 for reading, 0.25 for encoding, hashing and packing, 0.25 for sending, and 0.2 for the compiler and the collector. One that doesn't stand by adds 2.6 s for its start.
A machine at half speed still stores its three copies and checks every load before its own loader gets the core. To end within 5 s, it would have to be spared some of that.
