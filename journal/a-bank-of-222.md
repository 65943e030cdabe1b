# A bank of 222 on machines

## The questions

In 0.6.0 such a bank [did not come up](where-the-time-goes.md#the-bank-of-222). One host can run 222 small processes, but can't give each a core, 4 GiB and a disk of its own.

1. Do [the driver's](trial-driver.md) steps work when each machine is given them separately? Ten machines with little data answer that.
2. On 222 machines of one core and 4 GiB, do all first loads of 25 million `payments` end within 12 minutes, with no election and no failed load?
   Does the bank then commit three nights, and restart within two minutes? How long do a day's load and expiry take, also at the peak, beside a bank of four? If it misses, what is the bottleneck?

The machines were virtual. Their traffic passed through tunnels on the same core, the median one lost 7% of its time to its host and the worst 39%, and a few needed twice the CPU seconds for the same work. The coordinators were 40 ms away. Each figure is one run.

## Ten machines

The steps worked. A profiler that ran from each process's start did not: the JVM refuses to write its class archive beside it, and that bank's load took 11 s beside the other's 6. It is now attached to a few machines for one night.

## The first trial: banks of 222 and 4

5.65 billion `payments`, seed 92423. The builds changed by restarts, as fixes arrived.

### The bank comes up

| On `d8bdc494` | Required | Measured | 0.6.0 |
|---|---|---|---|
| Founding | | 23 s | 23 machines taken for silent |
| All first loads: half; 90%; the last | 720 s | **533; 571; 587 s.** The bank of 4: 392 | Not all, after 13 minutes |
| Elections; failed loads | None | **None; none** | Lost its quorum |
| Pieces | | 194,472 | 1.6 million |
| A member's own memory; threads | | 309 MiB; 144 | 2.2 GB; 787 |
| A restart of all, with a warm page cache, onto `82a9e0ae` | 120 s | **32 s** | Not back after 4 minutes |

The loaders spooled for two minutes. Then nodes wrote about 30 MB/s each, and the median one was half idle: each piece waited for all three copies, and so for the few machines that had 63% I/O wait or lost half their time. A loader peaked at 1.7 GB.

A second restart took 183 s. By a mistake in our timing, a night's loaders got ready and loaded on the same cores meanwhile. All 224 loads that began succeeded, but the leader couldn't reach one slow machine until its warm-up had ended.

### A day's load misses its 5 s by four times

| Night | Build | Bank of 222: half; 90%; the last | Bank of 4: the last | A node's CPU seconds up to the 90%: in 222; in 4 |
|---|---|---|---|---|
| 3 | `82a9e0ae` | 10.2; 13.6; **20.7** | 5.2 | 4.7; 1.7 |
| 4, the peak, with one node down | The same | 19.7; 25.0; **58.5** | 9.8 | 8.5; 3.1 |
| 6, where a loader began 8 s late | `ff376f68` | 11.1; 13.2; **24.0** | 8.1 | 3.7; 3.4 |

No load failed, and there was no election. Nights 3 and 4 came 90 and 105 s after the one before, whose bundles were still being spread. Nights 2 and 5 are left out, since we let them overlap other steps.

- **The nodes were busy, and the members were not.** From second 1 to 8 of night 3 the mean machine was 12% idle. A member used a third of its core, with up to 377 threads.
- **A node's profile:** 27% checking for replaced ids, in partitions of 222 pieces each, 17% collections, 14% storing, 12% compiling, 11% sockets and 10% indexing. A loader used 1.6 CPU seconds.
- **The last were slower machines.** They were hardly ever idle, and the same four were among the last five on nights 3 and 4. The slowest used 10.3 and 3.2 CPU seconds for its node and loader.

**The kernel killed one node,** at 3.3 GB, while the loaders got ready for the peak. In 10 s its threads went from 75 to 492. No other node passed 1.6 GB.
We first blamed the members' bundles, since it held 25 files, but that was two nights' usual number. The likely cause is the expiry's early count, [which asked a node for partitions that it didn't hold](a-night-of-loads.md). The simulation shows that, but we have no stack.

### The lists wait for the slowest of 219

| Night | Solver | The day's lists, seconds from the request | The full list | Records that left |
|---|---|---|---|---|
| The first run | By rounds | 94 | Incomplete after 236 more, in round 25 | 2,809; 2,522 |
| 5, without proofs, soon after the second restart | By waves | 131 | 224, beside the day's | 3,445; 1,506 |
| 6, the cut-off falls from 724 to 574 | By waves | 96.5 | Incomplete after 300 | 3,416; not fetched |

Nights 3 and 4 had a deadline of 10 s, since they were for the loads. **So only one night committed all its lists, and no list was checked.** The first day's question, asked again by waves on its snapshot of five nights before, was still in its first wave after 240 s. The leading gateway's memory rose from 0.9 to 1.5 GB meanwhile.

In night 6's day, the mean machine's process had 27% of its core, and 59% was idle. Two to seven machines were saturated at most times, by their speed or their hosts. The first wave at home took 56 of the 96 s, and the gateway's stack waited for a probe's answers from all machines.
The full list's second wave at home took 131 s. From 180 s on its cut-off hardly moved, and it went through waves of 4 to 69 s while the median node used under a tenth of its core.

The timeline and the meter agreed on the mean node's share of its core: 18 and 18% in the first run, and 23 and 23% on night 5.

## The question for a second trial

The check for replaced ids, the expiry's count and the loader's heap have changed since. Does the first load still hold, what does a day's load take now, and does any node's memory leap?
Do three ordinary nights commit by waves, with a few more small banks, and do the two solvers give one digest?

## The second trial: banks of 222, 4, 3 and 3

5.8 billion `payments`, seed 944185, on other machines. The first load ran on `01c3fee3`, and all else on `2d3497ef`, by waves.

**The bank comes up, commits three nights and restarts. A day's load misses its times, and the first load only just met its own.**

| | Required | Measured |
|---|---|---|
| All first loads: half; 90%; the last | 720 s | 585; 652; **718 s.** Two banks of 3: 317 and 372 |
| Elections; failed loads, in the first load and all nights | None | None; none |
| A restart of all, with a warm page cache | 120 s | 30 s |
| A loader's peak memory; any node's | Together 4 GiB | 0.8 GB; 2.0 GB. No host passed 2.7 GB, and no node was killed |
| A day's load and expiry, on the last machine | 5 s | **24 s** and more, as below |
| At the peak | 12 s | **45 s** and more |

The first load is slower than in the first trial, and machines were still 39% idle. The machines differ, so we can't say whether the code did that. Acknowledging two copies brought no gain that shows here.

### The loads

**We left too little time between nights.** The loaders had about 60 s to get ready, and the slowest machines needed up to 96. So a few began late, and the others' figures are shown apart.

| Night | Those that began on time: half; 90%; the last | Begun late; the last of all | The small banks' last | A node's CPU seconds up to the 90% |
|---|---|---|---|---|
| 2, where each loader samples stored values, and the last waits with its expiry | 13.9; 20.1; 36.9 | 5; 36.9 | 11.1 | 8.4 |
| 3 | 11.3; 15.1; **23.6** | 4; 42.6 | 8.0 | 4.7 |
| 4, the peak | 18.8; 23.7; **44.5** | 9; 81.9 | 13.0 | 8.1 |

We had expected the cheaper check for replaced ids to shorten these, and it didn't. In one node's profile of night 3, calls fell from 41% to 20%, but background work rose from 18% to 48%. The proofs' tidying alone was 31%, nearly all in a join of ids.
That work follows a run, which here had ended 70 s before. A real night has a day for it, so the next trial should wait until the nodes are idle. The slowest machine, at twice the CPU seconds, needed 13 to 19 s from its own start on ordinary nights.

### Where night 3's 187 s went

The limit is about 7 s: 2 for three copies of 250,000 arrivals, 3 for a node's searches and 1.8 for round trips and the commit, [as counted before](where-the-time-goes.md#the-limit). Four banks relay next to nothing.
Times are from the delivery, and shares are means over the machines up to the 90%. Other programs are the loader and the tunnels. Disks took under 1%.

| Phase, by machine | Half; 90%; the last | Computing | Sending | Other programs | Lost to the host | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|
| Storing | 11.4; 24.8; 36.6 | 24% | 3% | 19% | 9% | 45%, for loaders | A slower machine, whose loader began 24 s late |
| Checking and committing | 37.5; 38.6; 42.3 | 20% | 2% | 12% | 8% | 58%, for loaders | The same machine |
| Opening the indexes | 44.2; 45.9; 58.9 | 42% | 3% | 11% | 8% | 32% for the own bank, 3% for others | More work, on one node of the 222 |
| The full list, to its last search | 99.9; 100.0; 100.4 | 31% | 3% | 12% | 8% | 41% and 4% | A slower machine |
| The day's bounds | 99.7; 103.1; 174.8 | 24% | 2% | 11% | 8% | 51% and 3% | More work, in a bank of 3 |
| The day's searches | 186.7; 186.7; 187.0 | 15% | 1% | 9% | 6% | 24% and 45% | A slower machine |
| The leading coordinator | | 5% | 1% | 9% | 2% | 82%, for banks | |

The timeline gave the mean node 16% of its core in that run, and so did the meter.

| Night | The day's lists, seconds from the request | The full list | Records that left | The run waited for one bank alone |
|---|---|---|---|---|
| The first run | 104 | 221 | 9,680; 8,486 | 172 s for the 222 |
| 2 | 114 | 60 | 9,843; 1,221 | 48 s for the 222, and 29 for a bank of 3 |
| 3 | 145 | 58 | 10,120; 1,115 | 46 s for the 222, and 50 for the bank of 4 |

- **Machines mostly wait.** The large bank's waves at home took 28 and 23 s for the day's lists on night 3, where a first one had taken 56 before probes left out the slowest tenth.
- **The small banks are now as much of the tail.** The large bank then waited 50 s between two waves, while a node of the bank of 4 used 73 CPU seconds in the night against the median's 30. We didn't profile it.
- The leading gateway peaked at 1.2 GB and 391 threads.

**One night was checked.** The solver by rounds, asked for night 3's day on the same snapshot, gave the same digest and the same four own lists, in 89 s. It used the same indexes and could use that night's proofs, so it is neither a cold run nor a fair time.
The full list had no such check, and no night with failures or a falling cut-off ran on this build.

## For the next trial

- Give the loaders two minutes to get ready, and let the background end before a night.
- Ship a build before any step's time is fixed: 90 MB took from 35 to over 130 s to reach all machines.
- Fetch the operator's results by themselves, and before the machines go. One night's timeline was lost that way.
