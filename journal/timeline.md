# The timeline

## The problem

After a bank had been paused for 78 s, no page or JSON named it, and a run of 87 s showed phases that added up to 1.8 s. The solver timed itself, so it missed the wait for the snapshot, its turn in a group and all before a failover. Tables of where a night's time went came from outside scripts.
The record may cost 1% of a night, also with 222 machines in a bank and 50 banks, and machines' times may not leave their bank.

## Where the record lives

The first three were reasoned about, and not built.

| Option | Why not |
|---|---|
| Each machine writes each phase to its bank's log | 222 machines and ten phases are 2,200 entries in 16 s, at the gateway that is already the busiest |
| Times ride on the solver's replies | It costs on the critical path, ties the record to one solver, and misses a machine that the solver leaves out |
| Each machine keeps a file, and a reader asks all | The machine that failed is the one that is asked about next morning. The means by bank need a gathering anyway |
| **Machines keep it in memory. After the group's end, the coordinator has each bank gather it once** | Chosen. A machine that restarts in mid-night loses its record so far, and is named for that |

A bank writes one entry for each run. The coordinator saves its own part every 2 s or twentieth of the run, and twice after the end. It is a state machine of its own, so the runs, which every bank keeps for good, grew only by one number a bank.

Machines give slices of time, and not sums by phase, since a phase's 90% is known only once all have answered. The slices are also the chart.

A gateway sends the run's request by its wall clock. "So long ago" would need no clocks, but a throttled machine reads the call late, and would seem to have finished earlier. A clock that the round trip shows to be wrong is corrected in a second call.

## What it costs

Real processes are three banks of three machines and three coordinators, all on three cores of a host with 32. The rest is `TimelineBenchmark`. No night of 222 machines or 50 banks has been timed with it.

| Part | Cost | When |
|---|---|---|
| The sampler's thread, from its `schedstat` | 0.29 to 0.35% of a core, and 0.05% when idle | During the night |
| A phase's two marks | 0.5 µs | During the night |
| A change of the awaited banks, of 50 | 10 µs | During the night |
| A save of the run, with 50 banks | 1.6 KB, and about 15 bytes more for each bank's phase | Every 2 s |
| A machine's answer, the first time | 11 ms | Afterwards |
| Summing 222 machines, the first time | 15 ms, and an entry of 243 KB. 1.1 KB leaves the bank | Afterwards |
| The JSON of 222 machines, the first time | 0.46 s | For a reader |

## Against /proc

A cold run of 10.7 s on those processes, while a script read `/proc` every 50 ms.

| | Timeline | `/proc` |
|---|---|---|
| The nine nodes' CPU seconds | 2.72 to 3.77 | Each within 0.02 s |
| Their socket threads | 0.42 to 0.62 s | Each within 0.01 s |
| Idle; on disk | 0.4 to 0.5%; 0.1% | 0.5%; 0.1% |

| Fault | What it said |
|---|---|
| A bank stopped for 30 s in mid-run | "The run waited 30.9 s for it alone. It lost 29.5 s more to its host than the others." |
| A machine stopped for 90 ms of every 100, over a run of 12.6 s | "It lost 9.0 s more to its host than the others." The true loss was 11.3 s |

No counter of the kernel shows a stopped process, so a thread naps for 25 ms and adds up how late it wakes. That misses half a nap of each stall. A quota of a control group should look the same, and was not tried.

## Wrong guesses

- **That a throttled machine would be last.** The solver had left it out, and its stand-in was last, for "more work". Hence `stragglers`, which compares all machines whether they took part or not.
- **That other programs' time marks a slow machine.** On shared cores it is only the complement of a process's own work, and named the idlest banks. It now counts as far as the machine also had less idle time.
- **That time without a record is a fault.** Banks begin their loads at different times, so the latest had "a fault".
- **That shares times cores give CPU seconds.** A local cluster tells each JVM that it has one core, and confines none. The shares stay of that one, and the seconds are counted apart.
