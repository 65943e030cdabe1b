# A day's slices pass through relays

## The problem

The machine that keeps a day's load hands every other machine its slices, which that one checks for replaced ids and then indexes. So a bank of 222 made 49,000 calls a night, each between another pair of machines.
We had [twice left that alone](two-copies-for-the-night.md#not-built), since the calls cost less CPU than sending their bytes again. That is still so.

What changed our mind is the pairs. On a network of 1,000 machines, a packet to a peer that has been silent for half a minute may wait for seconds, most of all when many begin at once. A lost connection also costs a handshake of 8 ms on one core.
And every load waits for the slowest of its 219 routes. **When this was chosen, that cost was the network's own description, and not our measurement.**

## What we chose

A bank's n first holders form ⌈√n⌉ groups. A keeper hands each group's slices to one relay in that group. The relay gathers the loads that come, and makes one call to each machine of its group for all of them.

- **A relay is only transport.** It stores nothing, the two copies are synced before, and each load gets its own counts. If a relay fails, is silent or lags far behind the others, the keeper calls that group itself, as before.
- **A batch leaves at once, unless one left in the last half second.** So a lone load waits for nobody, and a night's last mostly doesn't. A machine gets at most √n calls from keepers, and √n from relays for each half second that the loads take to come.
- **The relay asks second holders for a slow machine,** with the code that keepers use. A keeper gives a relay three times that patience, or all would go around it just then.
- **At the delivery, a node pings the 2√n machines that it will call,** while its loader reads. A smaller bank's node pings all.
- Banks with under 64 first holders call directly. So do loads of a few rows, repeated checks, and those that may hold the bank's commits.

In the simulation, each machine loads 3,000 rows, at a random time within 3 s:

| Machines | Slices' calls: direct; relayed | The most at one machine | Its peers, reckoned | A load's ms, half and the last: direct; relayed |
|---|---|---|---|---|
| 74 | 5,254; 4,451 | 74; 64 | 70; about 20 | 86 and 576; 371 and 908 |
| 111 | 11,988; 8,259 | 111; 78 | 107; about 25 | 70 and 485; 392 and 1,026 |
| 222 | 48,618; 25,941 | 222; 122 | 218; about 35 | 70 and 543; 420 and 982 |
| 222, within 1 s | 48,618; 13,590 | 222; 64 | | Not run; 365 and 877 |

So the calls grow with the root, but from a high start: up to 222 machines they fall by only a sixth to three quarters. The peers fall by three to six times.

With one of 111 machines struck halfway, by the same seed:

| Seconds for half, all but two, and all of the loads | Direct | Relayed |
|---|---|---|
| It takes a minute for each call | 1.6; 2.4; 8.8 | 2.2; 8.1; 9.3 |
| Paused | 1.6; 2.3; 5.1 | 2.2; 4.5; 5.1 |
| Killed | 0.1; 0.6; 1.6 | 0.4; 2.2; 2.5 |

The last load ends about as late as before, since it is that machine's own. The ten that it relays for now end nearly as late.

**The price is a third crossing of the bytes,** 31 MB for each machine. We forced relays on four real nodes, where half of the hops stay on their machine: a node took 0.82 CPU seconds in place of 0.63, in one night each.
With tunnels we reckon 0.35 s, against 0.07 s for the calls saved. [Packed bundles](packed-bundles.md) win about as much back.

The simulation's banks are too small for relays. With the thresholds taken out, and all bundles packed, 120 seeds of storms passed. So did 165 of the builds as they are.

[On machines](packed-bundles.md#on-machines), a bank of 221 then loaded in 6.1 to 8.2 s, with no failed load. It wasn't run without relays.

## Options that lost

All are reasoned, and none was built.

| Option | Why |
|---|---|
| A relay waits for all its keepers | One call for each pair, and the fewest. But all the checks would wait for each relay's slowest loader, and then pile up at the night's end. One missing loader would need a timeout anyway |
| One batch in flight, and the next is what came meanwhile | No bound on the calls, and a slow machine would hold up each load twice |
| A few relays for the whole bank | 6.9 GB through a few single cores |
| Only the ids go through relays | They are a tenth of the bytes, and the values must still reach the same machines |
| The relay's copy is the second copy | It would save the third crossing, and is the design to try next. But a load would make 15 bundles in place of 4, with holders outside the layout, and every node reads the list of all: 3,300 entries, or 120 MB from three members |
| Relays inside each call's own retries and watches | One slow machine would make its whole group look late, and fifteen second holders would read their ids from disk |

## Left

A first load, which makes pieces, and a load with versions still call every machine from every loader.
