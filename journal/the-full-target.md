# The full target

## The questions

The target is 25 billion `payments` in 50 banks of about 222 down to 4 machines, on 1,000 machines of one core and 4 GiB.
[Fifty small banks](fifty-banks-in-waves.md) and [one of 222](a-bank-of-222.md) have each run on under a quarter of that. Neither shows the largest bank answering 49 others, or how slow the slowest machine is, and no smaller cluster can.

After [a first trial](#the-first-trial) we changed the waves, the check of the proofs, reruns and restarts. The second asked:

1. Do an ordinary night, the peak, a night with failures and a falling cut-off now meet their times, and what do they wait for?
2. Does a cold run give all lists of one night, the banks' own too, and does an audit pass?
3. What do the untried faults cost?

## The answer

**The target has still not run: our request for 1,000 machines was refused again, since 500 was the most to be had. On those 500, every required night's time is missed, and no kind of night was faster than in the first trial.**
The machines were others, and the nights closer together, so the two trials don't compare the builds.

Both had 12.4 billion `payments` in banks of 221, 40, 20, 13, 10, 8, 7, 6, 6 and 5 machines and forty of 4, the default caps, and three coordinators 40 ms away.
The second had the seed 656960 and took 492 core-hours. Its first load ran on `2fbf81b2`, and all else on `b8064d04`, which the release follows by a fix to certificates.
No machine was left out. They were virtual, their traffic passed through tunnels on the same core, and in a night their hosts took 1 to 2% of the median one's time and up to 33%. Each figure is one run.

| | Required; the aim | Measured | The first trial |
|---|---|---|---|
| An ordinary night, under the high cut-off | 30; 16 s | **56 and 68** | 46 to 54 |
| The same, under the low one | 30; 16 | **70** | 64 and 76 |
| The peak | 60; 28 | **83** | 63 |
| The cut-off falls | 60; 40 | **184** | 147 |
| A node and a leading gateway are lost | 45; 25 | **68** | 46 |
| All first loads: half; 90%; the last | 720 | 459; 569; 650 | 318; 369; 421 |
| A day's load and expiry, on the last machine | 5; 4 | **9 to 19.** Outside the 221, 5 to 8 | 4.7 to 8.2 |
| The same at the peak | 12; 10 | **24** | 15 |
| A restart of all | 120 | 50 | 64 and 49 |
| A cold run of all lists | 180 | **364,** with equal lists | Incomplete after 330 |

All 499 processes were ready 24 s after their first start. In the first load and the nights no load failed, no process ended unless we killed it, and the only elections were for those. No machine used over 3 GB beside its page cache.
After the restart no node logged "No running machine has a sound copy".

| Night | Rest before it | Loads: half; 90%; the last | The day's lists | The full list | Records that left: the day's; the full | MB |
|---|---|---|---|---|---|---|
| The first run | 30 s after the restart | Beforehand | 110 | **123** | 255,285; 20,369 | 901 |
| 2 | 89 | 5.1; 8.2; 15.9 | **56** | 39 | 285,805; 1,306 | 414 |
| 3 | 79 | 4.2; 7.8; 14.3 | **68** | 56 | 283,616; 1,359 | 438 |
| 4, the peak | 82 | 7.4; 13.9; 23.8 | **83** | 56 | 165,010; 1,795 | 1,011 |
| 5, with two failures | 87 | 3.4; 5.7; 18.9 | **68** | 51 | 257,645; 1,239 | 443 |
| 6, the cut-off falls from 969 to 621 | 98 | 3.6; 6.7; 11.6 | 73 | **184** | 259,343; 89,116 | 1,374 |
| 7 | 126 | 3.3; 5.7; 9.4 | 58 | **70** | 263,055; 9,782 | 623 |
| 8, with three faults | 70, after an audit | 4.3; 8.0; 22.0 | **104** | 81 | 252,739; 5,414 | At least 601 |

Seconds count from the delivery. An old day in wrong units holds the full list's cut-off high. Its bank expired nothing on night 5, so that the fall came apart from the failures. The bank of 20 loaded nothing on night 8, which would have brought another such day.

## The limit

The old count of 8 s has 100,000 candidates, and a node's searches at 3 s. Here 260,000 left.

| Seconds of a mean machine | Night 2 | 4, the peak | 5, failures | 6, the fall | 7 |
|---|---|---|---|---|---|
| The load, by the kernel's counters up to its 90%, with loader, tunnels and chores | 4.4 | 7.6 | 2.9 | 3.1 | 2.8 |
| Bounds and searches, by the runs' own timers | 8.8 | 12.6 | 9.7 | 24.5 | 15.0 |
| Of those: probes; exact searches; new proofs | 3.3; 3.6; 0.1 | 5.2; 3.6; 0.3 | 3.4; 4.1; 0.2 | 8.9; 5.7; 5.5 | 5.7; 4.8; 1.1 |
| Round trips, the start and the commit, as counted before | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 |
| **The limit for this much work** | **15** | **22** | **14** | **29** | **20** |
| Measured | 56 | 83 | 68 | 184 | 70 |

Relaying would take 2.7 to 8.8 s beside the searches, at the old price. Nights took 3.5 to 6 times this limit. Even without any waiting, a night under the low cut-off would miss its aim of 16 s.

## Where the time went

Times are from the delivery. The waves' rows are the day's, by bank, from the gateways' logs, and they overlap. Shares are means over all 496 nodes from the kernel's counters, in the seconds named. Other programs are the loader and the tunnels.
Sending is counted with the node: by the timeline it is 5 to 8% of a load and 1 to 2% of a run. The disk took under 1% in every row.

| Night 2: 56 s | Half; 90%; the last | In seconds | The node | Other programs | Lost to the host | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|
| Load and expiry, by machine | 5.1; 8.2; 15.9 | 0 to 8 | 31% | 23% | 5% | 42%, for loaders | A slower machine of the 221 |
| The load's tail | | 8 to 16 | 17% | 4% | 2% | **78%, for a few machines** | |
| Opening, by machine of the 221 | 17.4; 18.0; 21.9. Waves begin at 24.4 | 16 to 24 | 17% | 4% | 2% | **79%, for the 221** | The same machine |
| The first wave leaves | 29.2; 30.6; 34.7 | 24 to 31 | 54% | 5% | 2% | 39% | More work: the 221's six steps in turn |
| Its scores are asked for | 37.0; 38.9; 40.5 | 31 to 39 | 47% | 5% | 3% | 46%, for other banks | Three probes abroad in turn |
| The second wave's scores are asked for | 48.6; 50.7; 50.9 | 39 to 51 | 29% | 5% | 2% | 64%, for other banks | Three more |
| The last step begins, and the commit | 48.8; 52.2; 53.0. Commit at 55.8 | 51 to 56 | 17% | 5% | 2% | 77% | Five banks asked for scores a third time |
| The leading coordinator, in the run | | | 35% | 13% | 6% | 47%, for banks | |

| Night 7: 70 s | Half; 90%; the last | In seconds | The node | Other programs | Lost to the host | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|
| Load and expiry, by machine | 3.3; 5.7; 9.4 | 0 to 6 | 21% | 27% | 6% | 47%, for loaders | A slower machine of the 221 |
| Opening, by machine of the 221, and the check of the proofs | 10.5; 11.0; 15.2. Waves begin at 17.3 | 10 to 17 | 12% | 4% | 2% | **84%, for the 221** | A slower machine |
| The first wave leaves | 25.5; 28.5; 32.5 | 17 to 28 | 65% | 5% | 3% | 27% | More work, in the 221 |
| Its scores are asked for | 35.8; 38.0; 43.7 | 28 to 38 | 45% | 5% | 3% | 49% | Waiting for other banks |
| The last step begins, and the day's commit | 51.0; 53.5; 55.9. Commit at 58.0 | 38 to 58 | 30% | 5% | 3% | 63%, for other banks | Waiting for other banks |
| The full list's last three rounds | 69.8 | 58 to 70 | 18% | 5% | 2% | 77% | The 221's wave at home had taken 26 s |
| The leading coordinator, in the run | | | 18% | 11% | 2% | 68%, for banks | |

### Slow hosts, or the code?

**The tails of the load and the opening are slow hosts, and the code waits for them.** The same four of the 221 were late on most nights. Their loaders mostly needed 1.5 to 2.3 times the median's CPU seconds for the same work, and their hosts took 10 to 35% of a load's time besides.
They were also still at the last night's chores: just before the delivery their nodes mostly used 60 to 80% of a core. So they were idle for at most a quarter of their loads, and the slowest hardly at all in its opening.
Night 5's last load was another machine's, which spent 76% of its 19 s waiting for its disk.

We can't tell how much a day's rest would save. Nor can we rule out that the new code is slower too: the median load was as fast as in the first trial, but a node's searches took 8.8 to 9.7 s against 7.6, and 15 against 12.

### What stands in the way

- **An ordinary night: half of it passes before the first record of the day leaves.** On nights 2 and 3 the waves began after 24 s, while the median load had ended after 4 to 5. The snapshot needs every loader's file, and then all banks wait 7 to 15 s for the opening, which the median node of the 221 ends in about one.
  The check of the proofs no longer stands out: the opening took 7.7 s under the low cut-off, and 6.7 to 10 under the high one.
- **Then the waves alone take 31 to 44 s,** more than the whole night may. The 221's first at home took 10 to 14 s in six steps, and a small bank takes eight or nine steps abroad, of up to 6 s each. Of night 7's 263,055 records, 10,874 needed a score.
- **One slow machine of a small bank still holds all.** On night 3 a bank of 4 took 8.7 s to search for one record and 18 s for its first bounds, while three of its nodes opened second indexes. The full list waited 19 s for it alone.
- **The peak** has the same tails, with 24 s of load and 8 of opening. Its waves took 51 s and 960 MB, and the leading coordinator was idle for only 17% of their busiest six seconds.
- **The fall takes 11 rounds,** eight of them of 10 to 22 s. The 221's longest wave at home for the full list fell from 38 to 12 s, but it now has eight of 4 to 12 s, and the run waited 62 s for it alone. After the day's commit the mean node used 16 to 24% of its core.
- **A night with failures** takes as long as an ordinary one, so only what shortens that helps.
- **A cold run** spends 104 s on indexes. The day's lists then ended after 223 s with 1.9 GB, and the full one after 364 with 1.1.

## The faults

| Night | Fault | What followed |
|---|---|---|
| 5 | A node of the 221 is killed after 22 s | Its second holders were asked in 0.6 s |
| 5 | The leading gateway of the bank of 40 is killed after 32 s | The bank was linked in 1.1 s, and sent its wave again after 4.4 |
| 8 | A node of the 221 is paused from second 1 to 21, in the load | That bank's loads took 7.8; 8.1; 9.9 s, against 5.2; 6.6; 9.4 on night 7 |
| 8 | The leading coordinator is killed after 36 s | Another led in 0.7 s, and the runs went on after 3 |
| 8 | The 221's leading gateway is killed after 48 s | The bank was linked in 0.9 s. The day's lists took five rounds, not three |

Night 8's runs took 83 s from their request, against night 7's 60. So the two kills cost about 22 s together, where each may cost 10.

## What was checked

| Night | Check | Found |
|---|---|---|
| 7 | A cold run of all lists | Both digests and all 50 banks' own lists are equal |
| 7 | An audit of the full list, with about ten other records from each bank | Passed in 81 s. One with 100 was incomplete after 110 s, and we cancelled the day's |
| 8 | A rerun of all lists, without further faults | Both digests and all own lists are equal, after 80 s. It used the same indexes and proofs |

So few samples say little about records that are missing. Nights 1 to 6 were not checked.
Not tried: machines made slow on purpose, a fault on the peak night, each of night 8's faults alone, and a night after a long rest. Nights 2 to 6 were about 90 s apart, but too unlike to show whether such nights get slower.
With 1,000 machines the banks of 111, 74 and 55 would be slow at home too, and the slowest machine slower. We don't know by how much.

## Our mistakes

- **We left too little rest,** as [an earlier trial](a-bank-of-222.md#the-loads) had warned. At the deliveries of nights 3, 4 and 5, 82, 136 and 225 nodes were over 30% busy, against 5 and 6 on nights 2 and 7.
- We generated eleven nights' files at idle priority during the first load, and shipped a build. That may be part of its 650 s.
- We restarted all 73 s after the last first load, which is probably why the first run waited 35 s for the 221's indexes.
- We gave the audits too short a deadline again, and that took the time of two more nights.
- Night 8's loaders had 50 s to get ready, and one began 16 s late. The 221 had loaded after 10 s.
- One machine's report of night 4 is missing: the driver failed on a line that its meter was still writing. That is fixed.

## The first trial

It had the seed 403076, took 712 core-hours, and left two or three minutes between nights. Its builds changed as fixes arrived.

| Night | Build | Loads: half; 90%; the last | The day's lists | The full list | Records that left: the day's; the full | MB |
|---|---|---|---|---|---|---|
| The first run | `b0ec7467` | Beforehand | 62 | **85** | 253,124; 6,877 | 662 |
| 2 | The same | 3.5; 5.4; 6.3 | **54** | 28 | 268,229; 1,370 | 394 |
| 3 | The same | 3.7; 6.4; 8.2 | **50** | 31 | 283,575; 1,366 | 435 |
| 4, the peak | `601f6f35` | 6.9; 11.2; 15.0 | **63** | 47 | 227,128; 1,968 | 1,151 |
| 5 | The same | 3.7; 4.9; 6.1 | **46** | 26 | 258,768; 1,261 | 399 |
| 6, with failures | The same | 3.3; 4.3; 5.3 | **46** | 24 | 262,126; 1,268 | 414 |
| 7, the cut-off falls from 955 to 621 | The same | 3.3; 4.2; 5.0 | 48 | **147** | 255,051; 122,528 | 1,178 |
| 9, after a restart and a missed night | `8625c4dd` | 4.8; 8.6; 29.5 | **227** | 164 | 251,825; 14,702 | 1,349 |
| 10 | The same | 3.5; 5.2; 6.5 | 72 | **76** | 310,054; 6,173 | 900 |
| 11 | The same | 2.7; 3.6; 4.7 | 60 | **64** | 257,509; 4,822 | 889 |

The limit was 12 s for night 5 and 16 for night 11. Cold runs or audits confirmed four full lists and one day's.

- Under the low cut-off both lists waited 19 s for the check of the proofs, with nodes 87% idle and 11.5 CPU seconds at the coordinator.
- The 221's first wave took 7 to 11 s in nine steps. In the fall two of its waves took 22 and 38 s, and the run waited 66 s for it alone.
- Of night 5's 258,768 records 10,447 needed a score, and each wave abroad took 8 to 12 s with nodes mostly idle.
- On five nights some bank of 4 took 6.6 to 8.7 s for a wave that took the median bank under one.

### What else failed

- A cold run scored again all 250,000 records that had left. The day's took 253 s alone, with 4.8 GB, and was incomplete after 300 and 330 s beside the full list.
- After each restart most nodes of the 221 logged "No running machine has a sound copy" for four minutes, [for a reason found later](a-search-that-was-cubed.md). Night 9 began in the midst of that.

### Its mistakes

- We asked a cold run for the bare question `day` on an older snapshot, where its window was empty.
- Two cold runs and an audit had too short a deadline.
- The last build ran only under the low cut-off, so the table doesn't compare builds.
- Logs were being collected during night 5's first 13 s, and some first loads began up to 28 s late.
- We first blamed the slow opening on the 221's slowest nodes. Two thirds had opened in 1.6 s, and the rest were helping laggards.
