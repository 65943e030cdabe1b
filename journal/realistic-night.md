# A realistic night at the brief's size

## The question for many machines

One machine has 32 cores, memory for all data and no delay between sites. So it can't say what a night costs a one-core machine with 4 GiB and 25 million records,
whose stored values are mostly on disk, in a bank of 52 that is 40 ms from the coordinators. The goals are set for 168 such machines, so the trial has that size.

The first trial timed only first runs. The second asks what a whole night costs there once the solver deals in few batches and the loader stands by:
an ordinary night, the peak, and the night on which the cut-off falls. The steps' counts are known from one machine. Their waits for the slowest of 168 are not.

A mistake in the trial's script kept the second from asking for any night's lists, and its first run waited minutes for one bank. The third asks the same question again,
and records each machine's CPU, faults and collections every two seconds, to tell why a bank is slow.

## What 168 machines showed

4.2 billion `payments` (seed 90417) in 14 banks of 52, 24, 16, 12, 10, 9, 8, 7, 6, 6, 5, 5, 4 and 4 machines, 40 ms from three coordinators, under the default caps. Each night asks for the full list, the day's,
and 100 of the day for each bank. The loaders stand by. Nights were one to five minutes apart, and each row is one run. The machines differ by a factor of two, and their traffic passes through tunnels on the same core.

| Night | Build | Load and expiry: slowest; median | The full list | The day's | **Delivery to all lists** | Sent: full; day |
|---|---|---|---|---|---|---|
| The first run | `869a7830` | 486; about 300, for all records | 90 | 179 | | 2,214; 32,163 |
| 2 | The same | 22; 9 | 31 | 96 | **122** | 1,525; 36,115 |
| 3 | The same, with a profiler on six machines | 18; 9 | 18 | 174 | **197** | 1,152; 35,912 |
| 4, the peak, 2 minutes after a restart of all | With the first attempt below | 49; 20 | 26 | 73 | **126** | 1,264; 19,274 |
| 5, the cut-off falls from 889 to 563 | The same, with the profiler | 23; 8 | About 350 | About 150 | **378** | 42,291; about 33,300 |
| 6, 3 minutes after a restart of all | With sealing, and the sample after 10,000 | 23; 10 | 128 | 128 | **155** | 12,889; 32,403 |
| 7, with a machine lost | The same | 12; 8 | 90 | 102 | **119** | 6,904; 33,998 |

**The goals of 30 and 60 s are missed, by four to six times.** 0.4.0 took 260 and 346 s on other data, without the banks' own lists, so the two don't compare closely. There the cut-off fell by a sixth, and here by over a third.

**No list of this trial was checked.** A cold run of both questions ended at its deadline of 600 s. It built an index for each question, beside the stored one, and the nodes read up to 6 GB back from their disks in 140 s.

## What fills a night

The roofline is about 5 s. In night 2 the median node searched for 10 s, used 21 s in all, and was idle for 71 of 100.

| Part | Evidence | Done about it |
|---|---|---|
| The forecast's sample | A bank drew it once it had sent 2,500 records, which small banks now do every night. Its probes read 1 GB of index on each node, and all banks waited. That was 40 s of night 2 and about 100 of night 3. After 20 s of waiting, other nodes began to tidy their indexes in mid-run | It is drawn after a sixteenth of the cap, 6,250 by default |
| The last offers for a bank's own list left ten at a time | An own list always breaks ties, which was taken for a wide tie. Nights 2 and 3 had 22 and 29 rounds | Only real ties are held back. Nights 4, 6 and 7 had 14 or 15 |
| The poles' sample was read row by row | 2.8 s on the largest bank's first node | Its reads overlap |
| Heartbeats looked up every piece of the bank | A tenth of a member's core | Only its own partitions. Not timed afterwards |
| The slowest machine | One of the 52 lost up to a quarter of its time to its host, and was never idle in a load or a first pass | Nothing: holders don't share searches |
| The first pass | 20 to 45 s pass before candidates flow. At the peak it probed down to yesterday's floor of 367, and the cut-off ended at 542 | Nothing |
| The credit | It grows by half a round, so 33,000 candidates take ten rounds, and 25 s | Nothing. It could start at the sum of the lists' lengths, and save about two rounds |
| The coordinator | 23 to 51 CPU seconds on its one core | [Since reduced](fifty-banks.md) |
| A cut-off that falls far | No proof reaches the new level, so the full list is a first run. It took two more nights to come down to 6,904 records | Nothing |

The changes were not timed one by one, and nights 4 to 7 are not like nights 2 and 3. So we have no figure for an ordinary night with the final code and a settled cut-off. Taking the sample's waits out of night 2 gives about 80 s.

## Wrong guesses

- We had blamed the second trial's stalls on page faults and the dealer. The model in one JVM draws the same sample, but from memory, so it never showed.
- The first attempt skipped the sample when a bank could count its open records. That needs all climbs to be over, which is not so on a night whose floor moves.
- A tenth of the cap came too late for the forecast of the deadline, in its test.

## The question for fifty banks

The night on 168 machines is far from its goal, so 1,000 machines would only confirm a miss. But fifty banks have run only as small processes on one machine.
Does one coordinator of one core carry fifty banks of real density, under the default caps, through an ordinary night, the peak and a night on which it and a machine are killed? Does a cold run agree?
Three machines is the least for a bank, so 250 is about the smallest uneven consortium that can tell.

## What fifty banks showed

6.25 billion `payments` (seed 5021) on build `b06ce0e0`, in banks of 40, 20, 12, 10, 8, 7, 6, 6, 5 and 5 machines, eleven of 4 and 29 of 3. All else was as above.

| Night | Load and expiry: slowest; median | The full list | The day's | **Delivery to all lists** | Sent: full; day |
|---|---|---|---|---|---|
| The first run | | 93 | 173 | | 4,182; 161,299 |
| 2 | 17; 8 | 50 | 129 | **150** | 3,908; 170,171 |
| 3, without a majority of coordinators for six minutes | | 434 | Incomplete at its deadline of 600 | | ; 169,920 |
| 4, the peak, which overlapped night 3's run by 90 s | 31; 16 | 81 | 143 | **178** | 2,425; 90,364 |
| Night 4 again, cold | | 156 | 250 | | 4,900; 89,982 |

The cold run gave both of night 4's digests. Night 3 was to lose one machine and the leader, but the trial's script killed the next leader too. So we have no time for that case.

In night 2 the leader used 49 CPU seconds, and the median node 33. That node was idle for 87 s of 132. Each bank sent 2,100 to 4,200 records whatever its size, and the first eleven rounds were tiny, as the credit grew from 1,250.

## The question of the first pass

In both trials, 20 to 45 s passed before candidates flowed. On one machine that part takes two seconds, so the cause must lie in 4 GiB, the disk or the single core.
What does a node do, or wait for, in that time? That needs full nodes but no full consortium: 35 machines in six banks, with a profiler on some.

## What 35 machines showed

875 million `payments` (seed 7311) in banks of 16, 6, 4, 3, 3 and 3, on `39aa30d9`. Each row is one run, and no list was checked.

| Night | Load | The full list | The day's | Delivery to all lists | A node's CPU seconds in rungs: full; day |
|---|---|---|---|---|---|
| 2 | 14 | 28 | 34 | 51 | 2.4; 6.0 |
| 3 | 11 | 12 | 31 | 45 | 1.2; 6.8 |
| 4, the peak | 21 | 17 | 57 | 81 | 1.5; 19.0 |
| 5, the cut-off falls from 728 to 512 | 11 | 125 | 131 | 144 | 19.1; 19.5 |

We had guessed at the disk, but the four nodes that we looked at waited for it under 2% of night 2. In the first pass a small bank's core is simply full, while the large bank's nodes are idle for nearly half of it.
On a small bank's node, 19 to 28% of the samples are the first touch of an index block, and 12% the first read of a stored row, id or reference.
The logs also showed three [floors that were set badly](floors-and-wide-groups.md).

The index is mapped in pages of 4 KiB there. With pages of 2 MiB, a test program's scattered block took 141 to 498 ns on our own machine, against about 320. On a trial machine it took 218 to 539, against 171 to 254. So that was not built.

## The question for the final code

No trial of 168 machines has run the release's code, had a list checked, or timed a night that loses a machine and the leader. One more does all three.

## What the final code showed

Build `e00aa184`, with seed 66203, and otherwise as in the first table. Nights were a minute or two apart.

| Night | Load: slowest; median | The full list | The day's | **Delivery to all lists** | Sent: full; day | Rounds |
|---|---|---|---|---|---|---|
| The first run | 527; 368 | 70 | 94 | | 2,475; 33,792 | 29; 15 |
| 2 | 22; 9 | 22 | 71 | **97** | 1,769; 35,722 | 4; 11 |
| 3 | 19; 9 | 19 | 89 | **112** | 1,187; 37,007 | 4; 11 |
| 4, the peak | 40; 18 | 26 | 107 | **152** | 1,348; 18,620 | 4; 9 |
| Night 4 again, cold | | 137 | 136 | | 2,454; 18,587 | 36; 17 |
| 5, the cut-off falls from 877 to 575 | 14; 8 | 197 | 144 | **215** | 35,398; 32,543 | 58; 10 |
| 6, with failures | Not timed | 120 | 131 | | 10,563; 32,853 | 10; 10 |

The cold run gave both digests. In night 6's load the host took one machine of the largest bank away, which stopped the trial's script, so the lists were asked for five minutes later.
After 28 s, another of that bank's machines and the leading coordinator were killed. The command took 139 s. Both lists committed, and were not checked.

**The goals of 30 and 60 s are missed by three to four times.** The peak is slower than the earlier trial's 126 s. The seed and the machines differ, so the other gains aren't all the code's either.

**One machine now sets the pace.** In night 3's 93 s of lists, the median node used 21 CPU seconds and was idle for 60. One node of a bank of five used 45, lost 28 to its host and was idle for 6. It was the busiest on all four nights.
Letting a partition's second holder take over searches is the next step. But its index isn't in memory on 4 GiB. Even at the median's pace a night would take about 40 s, eight times the roofline.

## The question for a bank of 200

The target's largest bank has over 200 machines, and none over 60 has run. Its loaders and regions each call all machines, which processes on one host can't show at real density.
Does it load and work at most 1.5 times as long as a bank of 20 beside it, on an ordinary night, the peak and a falling cut-off? Four small banks supply candidates, which makes 234 machines.

**It didn't load.** The bank of 20 took under 8 minutes. In the bank of 200, 24 loads committed after 10 to 12 minutes, and then its three Raft members lost their quorum again and again. After 17 minutes 34 loads had committed and 120 had failed, each with an error, and we stopped.

The members' cores were full, while the median node's was half idle. Each member also holds a full share and runs a loader. Its thread for the sockets got an eighth of the core.
By reading, every node fetched the layout and its twelve whole lists after each commit, and a list has a piece from each of 200 loaders. We profiled only after the worst was over, so that cause is inferred.
Now an answer holds only the pieces that its caller lacks. Taking the members' partitions away would help more, but a retired member gives up its seat, and a layout that spares them needs a new kind of log entry.

## The question of the waste

The [work at home](work-at-home.md) and the nodes' chores have each been cut, by counts and CPU on one machine. How much of a night does that take off on 168, where the slowest machine sets the pace? The seed is that of the last trial.

The build is `95f1d0f3`, and each row is one run. The machines were others, and the slowest was in the largest bank this time, so not all of the gain is the code's.

| Night | Load: slowest; median | The full list | The day's | **Delivery to all lists** (before) | Sent: full; day | Rounds | A node's CPU seconds in rungs |
|---|---|---|---|---|---|---|---|
| The first run | 493; 359 | 64 | 77 | | 2,492; 34,007 | 30; 17 | 4.3; 12.8 |
| 2 | 22; 8 | 18 | 42 | **66** (97) | 1,700; 36,217 | 4; 12 | 0.8; 5.9 |
| 3 | 19; 7 | 14 | 47 | **68** (112) | 1,181; 37,509 | 3; 13 | 0.7; 8.0 |
| 4, the peak | 36; 14 | 18 | 33 | **70** (152) | 1,378; 19,296 | 4; 8 | 0.8; 6.1 |
| 5, the cut-off falls from 877 to 575 | 19; 6 | 171 | 91 | **192** (215) | 35,614; 32,984 | 60; 13 | 17.5; 7.1 |

A cold run of night 5 took 278 s, and gave both digests. The day's list sends 1 to 4% more than before.

**The goals are still missed by two and three times.** What is left:

| Part | Evidence |
|---|---|
| The load waits for one machine | The slowest loader takes two to three times the median's time |
| Groups still take turns on the worst night | We had expected lone records beside the last groups to end that, and were wrong: 60 rounds for 58. The first 10,000 candidates took 42 rounds and 90 s, and the other 25,000 took 80 s |
| The floor falls in small steps | The smaller stock took the largest bank through six floors, each with a pass and its own tail of groups. That may have cost this night what it gained the peak |
| The background, in mid-run | On the worst night each of seven nodes that we looked at wrote 550 to 790 MB, probably for the index's erasure, which has a deadline |

## The bank of 200 again

Its members now send only what a node lacks, and compactions wait for a large load. Do three members of one core then carry the first load and a night? One bank of 20 beside it is enough.

**They don't.** On `046b0cc7`, 103 loads ended well within four minutes of the first, where 24 had. Then the members' cores filled as before, 91 loads exited with an error, and we stopped. No night has run in such a bank.

The members also went through nine terms in their first 90 s, before any load. So whole lists were at most a part of the cause. The next things to try are members without partitions, and fewer heartbeats and queries for each.
We didn't try members with more cores, fewer loaders at once, or repeating the failed loads.
