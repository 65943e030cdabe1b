# Two copies until the lists are out

## The problem

[A day's load](a-night-of-loads.md) took 11, 15 and 24 s for half, 90% and all of a bank of 222, and 5 to 8 s in banks of 3 or 4. The aim is 5 s on the last machine, and the limit about 2. **The aim is still not met on machines.**

The last load ends when the slowest machine has done all its work: its own loader, the copies that it takes, and the check of its share. So only less work for each machine shortens it, and no order of that work does.

A trial of 250 one-core machines showed where the first 8 s of an ordinary night went, on the mean machine of its bank of 40. Each night there was the first after a restart, and profilers ran.

| CPU seconds | Before | With two copies and the loader's changes |
|---|---|---|
| The node | 2.7 | 2.3 |
| Of that: the compiler | 0.78 | 0.68 |
| Storing copies | 0.57 | 0.33 |
| Sockets | 0.52 | 0.40 |
| Taking and checking slices | 0.20 | 0.28 |
| Collections | 0.23 | 0.11 |
| Sampling stored values | 0 | 0.15 |
| The loader | 1.6 | 1.2 |
| Of that: collections | 0.21 | 0.02 |
| Tunnels, the kernel and the meters | About 1.4 | About 1.2 |
| Lost to the host; idle | 0.9; 1.6 | 0.8; 2.5 |
| **All 50 banks' loads: half; 90%; the last, s** | 9; 13; 27 | 7.6; 9.4; 22 |

The last were machines that lost a third of their time to their hosts. The run was requested 0.1 s after the last feed, so that path needed no change.
The second column also has other changes to the nodes' background work. It lacks the warm-up, the early sample and the peak's bundles below, which no machines had run when this was written.

## On one host

Four nodes, each on a core with its loader, and half a million stored `payments` each. The host's load was about 50 on 32 cores, and CPU seconds vary by a quarter and more between sittings. Each cell is one night, in the order first, second and third after a start.
To meet what a bank of 222 meets, one bank had 888 partitions and sent its slices in calls of four. "Now" includes the changes to the background work.

| 888 partitions; 288,000, 300,000 and 244,000 rows | The last load, s | Loader, CPU s | Node, CPU s |
|---|---|---|---|
| Before | 9.3, 8.4, 6.7 | 1.9, 2.0, 1.9 | 4.4, 3.8, 2.6 |
| Before, again | 8.1, 8.5, 6.5 | 1.3, 1.3, 1.0 | 2.9, 2.6, 1.9 |
| Most of the changes, on a busier host | 4.0, 5.5, 4.0 | 1.4, 1.4, 1.2 | 1.8, 2.3, 1.5 |
| Now | 2.7, 2.9, 2.3 | 0.9, 1.0, 0.8 | 1.1, 1.1, 0.8 |
| Now, but with three copies at once | 3.6, 3.0, 2.6 | 0.9, 0.9, 0.8 | 1.6, 1.1, 1.0 |

The peak then took 5.1 s.

| 40 partitions; two ordinary nights and the peak | The last load, s | Loader, CPU s | Node, CPU s |
|---|---|---|---|
| Before | 4.1, 3.1, 6.1 | 1.0, 1.0, 2.1 | 2.1, 1.2, 2.2 |
| Now | 2.6, 2.9, 4.6 | 1.0, 0.9, 2.0 | 1.1, 1.2, 1.4 |

## Each change

| Change | By itself |
|---|---|
| A night's load goes to two holders, and to the third only if one is late or fails | A third of the bytes between machines, and half in a bank of three. A fifth of a node's CPU above |
| A node [warms up](warm-up.md) on a bundle that it sends itself | In three runs of four above, the first night's CPU was no more than the second's. It had been up to three quarters more. Not timed apart from the others |
| A loader that stands by touches its pages ahead, and keeps its values' arrays in the old generation | 0.19 s of collections on machines. Nothing measurable on the host, where pages are cheap |
| It is not niced | By its weight it got a tenth of the core beside a node's compiler and chores, and one machine's load left only after 8 s. Not timed alone |
| It samples the stored values ahead, and a generated load leaves a profile | 0.15 s on each night after a drifting one, and 0.55 s on the first after a generated load, in the profiles |
| Banks from three machines on prepare their filter of ids, which now serves the peak too | Their checks built it in the night, for 0.25 to 0.55 s. They now took 0.07 s |
| Puts and slices are parsed in place, slices are packed while in the cache, and files are written in 256 KiB | Packing 47 MB took 62 to 88 ms against 81 to 90, and writing 47 to 55 against 59 to 66. Parsing was 64 ms of a node's profile |
| A day's pieces count for a quarter at an intake, and a relay frees its room once its own copy is stored | Three of four waiting threads had waited for room. Not timed |
| From 128 partitions on, the peak is bundled too | Reasoned, from the next section |

The check now costs what arrived: one miss of the cache for each id, and a probe of the partition's pieces for one in two hundred.

**We had turned the late third copy down before,** since a night's records then lie on two disks just when failures are likeliest. So it waits only while nothing changes: any machine that goes down, a new layout or a damaged file has it fetched at once. It also waits at most 2 minutes, and only loads that lists wait for leave it out.

## One slow machine held up forty

At the peak, the bank of 40 had pieces of 500 KB, and so no bundles. Nearly all its loads took 25 to 42 s, while most machines were 60 to 80% idle.
Every loader had pieces for one machine that was three times as slow. A node that relayed such a piece kept its room meanwhile, so other loaders queued there too. The slow machine was sent 250 MB where it needed 160, since checks fetched what was still on its way.
We had found bundles no quicker at the peak, but on a host without a slow machine.

## Silence

A large bank's heartbeats are rare, so a bank of 222 took 12 s to call a machine down.

| Option | Verdict |
|---|---|
| Small heartbeats each second | 222 calls a second on each member. Not built |
| **Each node pings the next, and reports a failure to the members, which then ping it too** | One call a second for each node. In the simulation a pause is noticed within 3.6 s at 5 and at 128 machines, and one cut route condemns nobody |

The other nodes still hear of it with their next heartbeat. Loads don't wait for that.

With real processes, each of a bank's three members was paused in turn, 0.8 s into a night of about 4 s. The last load took 8.1, 13.3 and 10.6 s, and a quarter of the cores did no node's work. Killing the first member left it at 3.1 s.
In the simulation a killed or paused machine, the leader too, leaves a load at 5.4 s or less, and one that takes a minute for each call at under 10 s.

## Not built

| Option | Why |
|---|---|
| Fewer calls than the square of the bank | **A bank of 222 still made 49,000,** until [relays](relays.md) came. Each machine needs rows from each loader, so only a second hop saves calls. A node's 222 each way cost about 0.15 s of its profile, and another crossing of the bytes 0.3 s and more |
| The slices, synced by their first holders, as the second copy | Bytes would cross once, not twice, which might save 0.8 s of a machine's 4.7. But a lost bundle would have to be put together from all machines, and repair, health, backups and erasure all count whole files |
| A check that keeps its listing while other loads commit | Views change at most once a second anyway, and overlapping loads' receipts would be less exact |
| Unpacking with one unaligned load for each value | 35 ms for a day against 40 |

## What stands in the way

A loader's 0.9 to 1.2 s are flat: a third each for reading and for encoding, hashing and packing, a sixth for sending, and the rest for cold code. With a node's 1.1 s and the tunnels' 1.2 s, an ordinary machine needs about 4 s, and one at half speed 8.
To end within 5 s, such a machine would have to hand its files or its partitions to others. A first load, which is too large to hurry, still goes at its slowest holder's pace.
