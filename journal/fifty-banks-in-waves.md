# Fifty banks in waves

## The questions

One host can't give 225 nodes a core, 4 GiB and a disk each, and a coordinator's one core only shows as a limit when 50 banks call it at once.

1. How long do a night's loads and lists take by waves, in 50 banks with 25 million `payments` a machine, and what do they wait for?
2. After the fixes that this suggests: what do the peak, a falling cut-off and failures add, and does a cold run give the same digests?

Both trials had 5.6 billion `payments` in banks of 40, 20, 12, 8 and 6 machines, four of 4 and 41 of 3, under the default caps, with the coordinators 40 ms away.
The machines were virtual, on AMD EPYC. Their traffic passed through tunnels on the same core, and their hosts took 6% of the mean one's time and up to 40%. Each figure is one run. Both took 534 core-hours together.

## The answer

**An ordinary night takes 86 s, against a limit of about 8. Every time that was required is missed, except for some failures.** This is the second trial, on `681fe2d8` with seed 510537.

| | Required | Measured |
|---|---|---|
| An ordinary night's lists | 20 s | **77 and 82 s.** With the low cut-off and a lost node, 166 |
| At the peak; when the cut-off falls | 40 s | **68; 247 s** |
| A day's load and expiry, on the last machine | 5 s; 12 at the peak | **6.8 to 8.5 s,** and 11.9 after a restart; **13.6** |
| A killed node, in the load; in the lists | 10 s more | None that shows; 2 |
| A killed leading gateway; a paused leading coordinator | 10 s more | **10.5; 23** |
| A twentieth of the machines at half speed | 1.25 times | **1.63** |
| A cold run of all lists | 180 s, and the same digests | **255 s,** and the same |

The last trial of 50 banks on `payments` took 150 s and let 174,000 records out, on other machines and a tenth more data. [0.6.0 took 126 s](where-the-time-goes.md) and let 99,900 out, on other data. The two solvers have not been run on one cluster, so neither is a fair ratio.

| Night | Loads: half; 90%; the last | The day's lists | The full list | **All** | Records that left: the day's; the full | MB |
|---|---|---|---|---|---|---|
| The first, on `41503297` | 403; 499; 517, beforehand | 125 | 127 | | 169,600; 6,890 | 859 |
| 2, the first after a restart | 5.2; 7.1; 11.9 | 82 | 33 | **94** | 175,496; 1,341 | 572 |
| 3, ordinary | 4.2; 5.6; 8.5 | 77 | 19 | **86** | 183,925; 1,311 | 626 |
| 4, the peak | 8.0; 10.5; 13.6 | 68 | 53 | **82** | 105,049; 2,210 | 908 |
| 5, the cut-off falls from 881 to 584, with a profiler | 4.4; 5.7; 7.3 | 169 | 247 | **255** | 164,323; 107,093 | 1,422 |
| 6, with a node of the bank of 40 killed after 2 s | 4.6; 5.4; 6.8 | 154 | 166 | **173** | 164,189; 9,954 | 872 |

The lists' seconds count from the request. No load failed or began late, and no night had an election. Nights came three minutes after the last run, and the median node had used about 5% of its core just before.
The restart took 59 s, just after an audit's scan. Of 232 machines for the nodes, we left out the two that needed over twice the median's time to start a JVM.

## Where night 3's 86 s went

The limit is 8.3 s: 2 for three copies of 250,000 arrivals, 4.5 for relaying beside 3 for a node's searches, and 1.8 for round trips and the commit, [as counted before](where-the-time-goes.md#the-limit). That count assumes 100,000 candidates.
Times are from the delivery. The lists' rows are the day's, by bank, from the gateways' logs, and a wave abroad ends with its bank's last batch. Shares are means over the nodes up to the 90%, from the kernel's counters. Other programs are the loader and the tunnels. Sending is 2% of a run, and is counted with the node.

| Phase | Half; 90%; the last | The node | Other programs | On disk | Lost to the host | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|
| Load and expiry, by machine | 4.2; 5.6; 8.5 | 25% | 39% | 0% | 9% | 28%, for loaders | A slower machine, with the expiry |
| Opening the indexes | About 9.5; not known; 15.0 | 16% | 8% | 0% | 7% | 69%, for the last bank | Not known |
| The first wave at home | 20.6; 21.5; 24.1 | 50% | 9% | 0% | 6% | 35% | A bank of 3 that was paging |
| Its 78,108 records abroad | 38.7; 39.4; 39.5 | 43% | 8% | 0% | 6% | 42%, for other banks | Each needs all banks' answers |
| The second wave at home | 44.7; 55.2; **66.9** | 26% | 8% | 1% | 6% | 59%, for the last bank | A bank of 3 that was paging |
| Its 105,632 records abroad | 80.1; 80.5; 81.3 | 23% | 8% | 1% | 6% | 62%, for other banks | Each needs all banks' answers |
| A wave of 185, and the commit | 85.6 | 9% | 8% | 0% | 6% | 78% | |
| The leading coordinator, in the run | | 22% | 13% | 0% | 6% | 59%, for banks | |

What stands in the way, in the order of its cost:

- **Help for a slow node seems to make the longest tail.** The second wave at home took 4.7 s in the median bank, and 15 to 27 in the seven last, all of 3 machines. Each of those had asked second holders to get ready for a node that lagged.
  In the five that we looked at, that node had under 7,000 major faults and the other two 47,000 to 264,000, where the median node had 250. All 16 banks that paged were among the 20 that had asked. So the check for room isn't enough in 4 GiB. We didn't try a night without that help.
  The slowest banks also [searched exactly for nearly their whole wave](sizing-the-waves.md#exact-searches-at-home), which may be what made a node lag. That rule has changed since, and is untimed.
- **Too many records leave.** The shared cut-off was within 0.5% of its end after the first wave. The second sent 105,632 more, for the banks' own lists, and 1,202 of those needed a score. It took half of the night.
- **Even without waiting, nodes do too much.** The median one used 21 CPU seconds. For the day's lists the mean one spent 7.6 on exact searches, 2.4 on probes and 1.6 on its own bounds.
- **Memory grows, and then all page.** The median node's own memory was 1.4 GB on night 3, and 1.8 on nights 5 and 6. It then had 82,000 and 45,000 major faults. On night 5, twelve nodes' profiles gave a fifth of their CPU to fetching pages. [The causes of this and of the help's paging](what-a-node-holds.md) were found later.
- **A falling cut-off takes 16 waves,** most of them half as large again as the one before. The cut-off was within 1% of its end at 46,508 records, and 60,000 more left.
- **The coordinator is no longer the limit.** It used 20 CPU seconds.

Night 6 is a warning for the others' figures. Until night 5, an old day in wrong units holds the full list's cut-off high. Without it the full list sent seven times the records, and the day's lists took twice as long. The lost node is mixed into that: its bank took 38 s for one wave at home, and two undisturbed ones 39 and 52.

## Failures, and what was checked

These are reruns of the peak's lists on its snapshot, one after another. Each fault came 31 s after the request and lasted to the end.

| Rerun | The day's lists | The full list |
|---|---|---|
| Undisturbed | 81.6 | 91.1 |
| A node of the bank of 40 is killed | 85.0 | 92.6 |
| The leading gateway of the bank of 20 is killed | 88.6 | 101.6 |
| The leading coordinator is paused. All banks had linked to the next after 2.7 s | 104.8 | 114.1 |
| On 11 machines a loop takes half of the core, from the start | 140.3 | 148.5 |
| Cold | 255.2 | 206.7 |

**All six had the night's two digests, and the last five its 50 own lists, entry by entry.** No other night's lists were checked, and all these runs share one solver. An audit of the first full list, which would not, was still in its first scan in one bank at its deadline of 270 s.

A rerun is slower than its night, and sends 2.2 GB for the day's lists. In the one log that we read, it ended by scoring 95,266 candidates exactly, for 44 s.

Not tried: five nights 90 s apart, a paused node or gateway, a killed coordinator, a lost node in a bank of 3, a gateway or coordinator lost in the load, and a node lost an hour before.

## The first trial, and how the bottleneck moved

Seed 205859, with a profiler on every machine. Each of the first five nights had another build, so from the second on each was the first after a restart. No list was checked, and no night was clean. The table shows causes, and not what each change gained.

| Night | Build | The day's lists; the full list | What it showed |
|---|---|---|---|
| The first | `30fc71ef` | Cancelled after 413; 233 | The coordinator had no idle time for 40 s, and a third of its CPU went to a ledger write for each answer. Then one bank of 3 searched for five minutes |
| 2 | `60dfacab` | Cancelled after 328; 68 | The coordinator used a third of its core. Small banks searched exactly for thousands of records at once, at up to 9 ms each, since a first wave didn't fill their own lists |
| 3 | `b32d346a` | 215; 64 | 180,192 records left. The bank of 40 took 16 steps in turn at home, each until its slowest node ended |
| 4, the peak | `65427c7a` | 103; 66 | The bank of 40 loaded for 53 s, and the median bank for 13. It took 10.8 in the second trial |
| 5, the cut-off falls | `d5674fed` | 135; incomplete after 400 | The peak was too high a guide, so a first wave of 14,479 scored 112. Three slow machines built their fringes in the run |

Our mistakes:

- We first blamed stand-ins for two banks' paging. But a third of the nodes had built their indexes before the last first load committed, which was mended.
- One machine was about five times slower than the rest. It held the first load to 869 s and missed night 3's feed, and we removed its bank before night 4.
- A profiler from a loader's start ended eleven loaders on night 2, [as it had before](a-bank-of-222.md#ten-machines). It works with `-Xshare:auto`.
- We fixed night 6's time before night 5 had ended. They overlapped, so it is left out.
