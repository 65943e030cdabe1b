# A bank of 200 can't finish its first load

A trial on 200 one-core machines [lost its Raft quorum again and again](../realistic-night.md#the-bank-of-200-again), and half of the first loads failed. The members went through nine terms before any load.

## How it was shown

On one machine of 32 cores: `aloof local up --nodes 200`, with each of the three members held to a core of its own, and the other nodes sharing the rest.
Each figure is one run, on a machine that had other work.

| | 55c1e011 | With the first three fixes |
|---|---|---|
| Until all were ready | 199 s, on 15 cores and with the members pinned only after two minutes | 248 s on 8 cores, and 40 s on 29 |
| A member meanwhile | Its whole core, with up to 540 handlers and 400 of Ratis's client threads | A third of its core, with about 10 handlers |
| Its thread for the sockets | Got 8 to 18% of the core, and waited for it 77% of the time | Got 17%, and waited 6 to 8% |
| An idle member | 30 to 38% of its core | 11 to 17% |
| Terms | No quorum for two minutes | 3 on 8 cores and 1 on 29. None more under 200 loads |

## Causes and fixes

1. **Every node founded the catalog.** A query to an unfounded member submitted its own `Found` with the whole layout, and its own raise of the feature level. Each polled every 20 ms and was repeated after 3 s.
   Raft's threads got no more of the core than any one of those handlers. Queries now share one founding, and one catch-up (`SharedRounds`).
2. **Commands had no bound.** A member now works on eight at a time, and turns away one that has waited 10 s (`Turnstile`).
3. **Heartbeats grew with the bank.** Beyond 64 machines their period now grows instead, and so does the silence that counts as down (`Heartbeats`).
4. **A loader took its own slowness for the bank's.** With 200 loaders starting beside 200 nodes, some got too little CPU to finish a handshake in time, and gave up after 30 s. Patience now stands still while the process's socket threads are held up (`LoopClock`). That holds for the wait for the ledger's confirmation too.

## Wrong guesses

- The review suspected the redialing of a failed member, and the handshakes on the socket threads. Neither showed in the members' profile, and neither was changed.
- After 4 of 200 loads had failed, we counted the loader's patience from its first failure. The next trial, with colder nodes, lost 56: one handshake after another is given up.
- We expected fewer heartbeats to cut an idle member's CPU to a third. It halved it, since its 400 connections cost something too.

## Results

Each of 200 loaders had 1,500 rows, and all started at once.

| Build | Loads | Terms meanwhile | The list |
|---|---|---|---|
| Fixes 1 to 3, nodes warm | 196 committed within 168 s, and 4 failed at their first handshake | None new | After those 4 were repeated: committed in 50 s, and equal to the pooled one |
| With patience from the first failure, nodes cold | 144 committed within 315 s, and 56 failed so | None new | Not run to its end |
| a6c16962: fix 4, except for the confirmation. Nodes cold | 198 were confirmed within 543 s. 2 were stored, and gave up on the confirmation | None new up to 500 s: the leader kept its first link | After those 2 were repeated: committed in 138 s, and equal to the judge's |
| 309762df: all four. Nodes cold, and other trials on the same cores | All 200 were confirmed within 685 s | Not read, but the leader kept its first link throughout | Committed in 77 s, and equal to the judge's |

The host, not a member, was the limit in the last two trials. Its load was 500 to 900, with 90,000 sockets open, since each loader and each node comes to call every node. A member used 34 to 42% of its core.

A consortium of 50 banks of two machines, on a6c16962, took its 50 loads of 1,000 to 9,000 rows at once, within 33 s. Its list committed in 52 s, and equalled the judge's.

**Not shown.** Those loads were small, and so went as bundles. A real first load has a piece for each of 800 partitions. A trial of that used up the host's 32,768 process ids, since a loader has a thread for each machine.
An earlier trial of 309762df was ended by our own guard at 29,000 threads, with 44 loads confirmed and none failed. The one in the table peaked at 30,935.
No trial of 55c1e011 got as far as its loads, for lack of CPU.

## Tests and cost

`CatalogServiceTest` (all three cases failed before), `SharedRoundsTest`, `TurnstileTest`, `RosterTest`, `BankCallerTest`, `LoadConfirmerTest` (failed before) and `LoopClockTest`.
In a bank of 200, a silent machine counts as down after 11 s instead of 3.5, and nodes hear of a commit up to 3 s later. A read that must be current may wait for two catch-ups.
