# The full target

## The questions

The target is 25 billion `payments` in 50 banks of about 222 down to 4 machines, on 1,000 machines of one core and 4 GiB.
[Fifty small banks](fifty-banks-in-waves.md) and [one of 222](a-bank-of-222.md) have each run on under a quarter of that. Neither shows the largest bank answering 49 others, or how slow the slowest of 1,000 machines is, and no smaller cluster can.

1. Do all banks come up and take their first loads at once?
2. How long do an ordinary night, the peak, a night with failures and a falling cut-off take, and what do they wait for?
3. Does a cold run give a night's digests, and does an audit pass?

## The answer

**The target has still not run: our request for 1,000 machines was refused, since 500 was the most to be had. On those 500, every required night's time is missed.**

We kept the largest bank and the number of banks, and shrank the middle ones: 12.4 billion `payments` (seed 403076) in banks of 221, 40, 20, 13, 10, 8, 7, 6, 6 and 5 machines and forty of 4. The caps were the default ones, and the three coordinators 40 ms away.
No machine was left out. They were virtual, their traffic passed through tunnels on the same core, and in a night their hosts took 2% of the median one's time and up to 40%. Each figure is one run. The trial took 712 core-hours.

| | Required | Measured |
|---|---|---|
| An ordinary night | 30 s | **46 to 54 s** under the high cut-off. **64 and 76** under the low one, on the last build |
| The peak | 60 s | **63 s** |
| The cut-off falls | 60 s | **147 s** |
| A node and a leading gateway are lost | 45 s | **46 s,** where the night before took 46 too |
| All first loads: half; 90%; the last | 720 s | 318; 369; 421 s. The bank of 221: 354; 375; 394 |
| A day's load and expiry, on the last machine | 5 s; 12 at the peak | **4.7 to 8.2 s,** and **29.5** after a restart; **15.0** |
| A restart of all | 120 s | 64 and 49 s |
| A cold run of all lists | 180 s | **Incomplete after 300 and 330 s** |

All 499 processes were ready 25 s after their first start. No load failed, the kernel killed nothing, and the only election in a night was for the gateway that we killed. In the first load and the nights, no machine used over 2.5 GB beside its page cache.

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

Seconds count from the delivery. Nights came about two or three minutes after the run before, and eleven machines had a profiler.
An old day in wrong units holds the full list's cut-off high. Its bank expired nothing on nights 5 and 6, so that the fall came apart from the failures. We left out night 8, which brings another such day.
**The last build ran only under the low cut-off, and the others' ordinary nights only under the high one.** So the table doesn't compare builds.

On night 6 a node of the 221 was killed after 16 s, and the leading gateway of the bank of 40 after 26 s, when the full list had ended. That bank was linked again in 0.8 s.

## The limit

The old count of 8 s has 100,000 candidates, and a node's searches at 3 s. Here 260,000 left.

| Seconds of a mean machine | Night 5 | Night 11 |
|---|---|---|
| The load, by the kernel's counters, with the loader and the tunnels | 2.5 | 2.1 |
| Bounds and searches, by the runs' own timers | 7.6 | 12.0 |
| Of those: probes; exact searches | 2.3; 3.8 | 3.8; 4.7 |
| Round trips, the start and the commit, as counted before | 1.8 | 1.8 |
| **The limit for this much work** | **12** | **16** |
| Measured | 46 | 64 |

Relaying would take 2.6 and 5.7 s beside the searches, at the old price. So even without any waiting, only fewer or cheaper searches reach 8 s, and both nights took four times this new limit.

## Where the time went

Times are from the delivery. The waves' rows are the day's, by bank, from the gateways' logs, and they overlap. Shares are means over all 496 nodes from the kernel's counters, in the seconds named. Other programs are the loader and the tunnels.
Sending is counted with the node: by the timeline it is 6% of a load and 2% of a run. The disk took under 1% in every row.

| Night 5: 46 s | Half; 90%; the last | In seconds | The node | Other programs | Lost to the host | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|
| Load and expiry, by machine | 3.7; 4.9; 6.1 | 0 to 5 | 22% | 29% | 5% | 44%, for loaders | Slower machines of the 221 |
| Opening, by machine of the 221 | 7.2; 11.1; 12.0 | 6 to 12 | 17% | 5% | 3% | 75%, for the 221 | 73 nodes opened second indexes for 21 that lagged |
| The first wave leaves | 15.9; 17.4; 21.8 | 12 to 17 | 49% | 5% | 3% | 43% | More work: the 221's nine steps in turn |
| Its last step abroad begins | 23.8; 27.3; 28.3 | 17 to 27 | 35% | 5% | 3% | 57%, for other banks | It left last |
| The second wave leaves | 27.4; 28.9; 34.3 | 27 to 35 | 21% | 5% | 3% | 72%, for other banks | More work: three banks of 4 took 5 to 7 s at home |
| A third wave of 25,000, and the commit | 44.6; 44.7; 45.9 | 35 to 46 | 18% | 4% | 3% | 74%, for other banks | All waited 3 s for one bank's exact search |
| The leading coordinator, in the run | | | 31% | 13% | 10% | 45%, for banks | |

| Night 11: 64 s | Half; 90%; the last | In seconds | The node | Other programs | Lost to the host | Waiting | Why the last was last |
|---|---|---|---|---|---|---|---|
| Load and expiry, by machine | 2.7; 3.6; 4.7 | 0 to 4 | 21% | 32% | 6% | 42%, for loaders | Slower machines of the 221 |
| Opening, and the check of the proofs | All at about 25 | 7 to 25 | 7% | 4% | 2% | **87%, for the check** | It ends for all together |
| The first wave leaves | 30.4; 31.8; 35.9 | 25 to 30 | 69% | 5% | 3% | 22% | More work, in the 221 |
| Its last step abroad begins | 38.7; 47.4; 51.6 | 30 to 42 | 61% | 7% | 4% | 28% | Probably the 221, which answered beside its own wave |
| The second wave leaves | 48.5; 52.3; 52.9 | 42 to 58 | 28% | 5% | 3% | 64%, for other banks | Each follows its bank's first |
| The full list's last waves, and the commit | 63.6 | 58 to 64 | 13% | 4% | 2% | 81% | The 221's wave at home had taken 19 s |
| The leading coordinator, in the run | | | 36% | 10% | 6% | 48%, for banks | |

What stands in the way, in the order of its cost:

- **Under the low cut-off, both lists wait 19 s before their first wave, by the profiles for the check of the proofs.** On night 10 the 221's indexes were open after 2.2 s, and the first wave began after 21.
  In those seconds the leading coordinator used 11.5 CPU seconds: 4.9 in the JVM's own thread, which collects, and 1.9 in `Participants.checkProofs`, mostly `WitnessCounts.sum`. Its own memory was 1.35 GB, against 0.75 before the fall. The day's list waits with the full one.
- **The 221 takes its steps at home in turn.** Its first wave took 7 to 11 s on ordinary nights, against 3.6 in the median bank on night 5. A probe of 39,499 records took it 2.4 to 6 s.
  When the cut-off fell, two of its waves took 22 and 38 s, and the run waited 66 s for it alone. In the second the other banks' nodes were 4% busy and its own about 20%.
- **Too many records leave.** Of night 5's 258,768, only 10,447 needed a score. Each wave abroad is five or six steps in turn, and takes 8 to 12 s with nodes mostly idle.
- **One small bank's exact search at home holds all.** On nights 2, 3, 5, 6 and 7 some bank of 4 took 6.6 to 8.7 s for a wave that took the median bank under one. On night 2 that was one search for 2,226 records.
- **Help for laggards cost the opening 3 s.** The last build asks later, and its nodes opened in 2.2 s on night 10.
- **A bank has one gateway.** On night 2 the 221's was idle for 10 s of 54, since its host took 19 and the tunnels 10.

## What else failed

- **A cold run scores again all that had left.** After its own four waves, the day's list sent about 250,000 records to be scored exactly, with 3.2 GB between sites. It missed its first deadline in that step. At the second it had also waited 143 s for its turn.
- **After each restart, the 221's chores failed for four minutes.** Most of its nodes logged "No running machine has a sound copy", while all machines were up. The second time that named 135 files, and the bank of 20 did so too. It ended by itself. [The cause](a-search-that-was-cubed.md) was found later.
  A cold run then waited 129 s for the 221 alone, against 13 s at another time.
- **Night 9 took 227 s.** It began 160 s after a restart, in the midst of that: the 221 loaded for 29.5 s, where no other bank passed 5.2, and the opening took 38 s. Its window had two days, and it went through an unguided day's four waves. One bank of 4 took 33 s for its first. We didn't separate these causes.

## What was checked

| Night | The full list | The day's list |
|---|---|---|
| 3 | An audit passed in 55 s. A cold run on the next build gave its digest in 228 s | A cold run was incomplete after 300 s |
| 6 | A cold run gave its digest in 85 s | Not checked |
| 7 | An audit passed in 49 s | Not checked |
| 11 | A cold run gave its digest in 264 s | A cold run of it alone gave its digest in 253 s, with 4.8 GB. One beside the full list was incomplete after 330 s, and an audit after 100 |

An audit rescores the listed records by a plain scan, here with about ten others from each bank, which says little about records that are missing. The banks' own lists were not compared, and no other night was checked.

Not tried: losing the 221's gateway or a coordinator, a pause, a fault in the load, machines at half speed, and on the last build the peak, a fall or any failure.
With 1,000 machines the banks of 111, 74 and 55 would be slow at home too, and the slowest machine slower. We don't know by how much.

## Our mistakes

- For night 6's cold run we asked for the question `day`, which has the newest night's window. On the older snapshot that was empty, so the night with failures has no check of its day's list.
- We gave two cold runs and the day's audit too short a deadline.
- We took the last build only after the fall, and left out a night just before its first.
- Logs were being collected during night 5's first 13 s, and the 221 was still busy with the peak's chores when it began.
- The first loads of some of the 221 began up to 28 s late, while they asked whether their bank was up. That is in their times.
- We first blamed the slow opening on the 221's slowest nodes. Two thirds had opened in 1.6 s, and the rest were helping.

Loaders that find their day already generated are ready in about 20 s, and the slowest in 30 to 40, or 80 after a restart. This trial's scripts did that around [the driver](trial-driver.md), and fetched all banks' timelines in one JVM. The driver itself does neither yet.

## The questions for a second trial

The solver's waves, the proofs' check, reruns and restarts are changing after the above. Only machines show whether that shortens a night whose time is waiting for the largest bank and the slowest host.
Do the four kinds of night now meet their times? Does a cold run give all lists of one night, the banks' own too? What do the untried faults cost?
