# Moving a slow or lost node's work

## The problem

In 49 banks, a lost node and gateway took a night from 126 s to 292, and the slowest host took 32 s from its node on every night. Probes left out a learned slowest tenth, but only in banks of ten or more.
A stalled fork cost each probe seconds and its whole branch. A silent node was waited for as long as building an index takes, 16 s or more at 25 million records, and then replaced for the whole run.
The goals: a killed or paused node adds at most 10 s, and a twentieth of the machines at half speed makes a night at most 1.25 times as long.

## What was built

| Work | Where it goes | Needs |
|---|---|---|
| Others' probes | Nowhere. Each fork judges its leaves by each other, pings those it waits for, and goes around a silent one | |
| Its own bounds | The two probing rungs, which are 67 to 82% of them, go to other nodes' own indexes. Ids are hashed, so those bound a record as well | Nothing: they are in memory |
| A slow node's exact searches | Split by query with its second holders, in the ratio of its measured lag | Their second indexes, and room for them |
| A lost node's section | To its second holders once they have opened those, and back when it returns | Their second indexes |

Second holders are asked to open only what they have stored, so a false alarm builds nothing and the wait could shrink to 2 s. A stand-in hears the proofs' check from its gateway, where it used to cost all banks a wave and a second check.

## Measurements

One bank of three nodes on one core each, which the coordinators and the client shared: 9 million `payments`, seed 88117, the top 1,500 of two days. The rest of the host was busy.
A slow node is stopped for 20 ms in every 40, and faults come about a second into the run. Memory was not limited, and all files were in the page cache. **Every run had the same digest.**
"Before" is the same build with the old waiting and no lending. Seconds, in the order of the runs:

| | Now | Before | Now again |
|---|---|---|---|
| No fault | 3.9, 3.9, 4.0 | 3.5, 3.7, 3.8 | 3.6, 3.6, 3.7 |
| Paused for good | 10.2, 9.2 | 10.9, 11.4 | 9.0, 9.3 |
| Killed | 5.7 | 7.2 | 6.0 |
| Dead from the start | 5.5 | 6.6 | 5.5 |
| At half speed, four runs in a row | 6.9, 5.7, 5.6, 5.1 | 6.0, 6.0, 5.6, 5.8 | 6.6, 5.1, 5.2, 6.4 |

So a pause adds 5 to 6 s and a kill 2. The old wait grows with the partitions, and was short at this size.
**A third of the bank at half speed still costs about 1.4 times, against 1.6, and 1.8 in the run that learns of it.** The even share would be 1.2. That first run is worse than before, probably since it opens the second indexes and gains little from them.

One kill right after a night's load, when the second indexes lacked the day, gave the digest of a cold run on all three nodes.

### Where a stand-in's index comes from

An earlier build, single runs, of which those without a fault took 3.7 to 4.8 s:

| Design | Killed | Dead from the start | Disk, in own indexes |
|---|---|---|---|
| A stored index of each partition (as in `dd8e4fd2`, and timed on the later code) | 7.1 | 8.9, 7.9 | 2 |
| **One for all partitions with the same holders** | **5.1** | **5.1, 5.4** | 2 |
| None: `IndexFeed.shards` names only the own, and stand-ins build | 8.3 | 5.7, 5.9, with what was built | 1 |
| A plain scan of codes. Not built | | | |

Building costs 3 s for 1.5 million rows here, so 25 s for half of a full machine, whose pieces would also be read from the disk. A scan of 25 million rows for 18,000 queries takes 225 CPU seconds at the sieve's rate, and most banks have two or three machines to share it.
Groups differ from single partitions only in banks of up to ten. They cost no more disk, and nothing on an undisturbed night.

The price of thin indexes, in CPU seconds a million records, for two banks of 12 million in one JVM:

| Indexes a bank | A day's bounds | Its probes | Its exact searches, which get more queries too | A full list's bounds |
|---|---|---|---|---|
| 1 | 0.28 | 0.03 | 0.15 | 0.05 |
| 4 | 0.29 | 0.25 | 0.42 | 0.16 |
| 10 | 0.39 | 0.47 | 0.55 | 0.31 |

### Each part by itself

The same earlier build, with three runs in a row at half speed. The differences are near the noise.

| | Seconds |
|---|---|
| All | 7.5, 6.2, 4.5 |
| No lent probes | 6.8, 6.4, 5.9. Dead from the start: 5.7 against 5.3 |
| No shared exact searches | 7.7, 6.6, 6.0 |
| Neither, and the old waiting | 6.8, 6.3, 5.6 |

## What real machines showed

These are from 49 banks on machines of one core and 4 GiB with 25 million records each, where no fault was injected.

- **A share and a half of indexes don't fit.** In banks of three the old code replaced a node that was twice as slow, and the others took four times as long, with 65,000 to 114,000 major faults. Badly kept indexes explain some of that.
  We had planned to help every slow node. Now a second index opens for one only if it fits half the memory beside the own. **So in banks of three or four such machines, exact searches don't leave a slow node,** and a lost one's stand-ins may thrash.
- **Help spread.** Helpers looked slow, and called on their own second holders. In the bank of 40, thirteen neighbors read 0.8 to 1.7 GB each with up to 52,000 major faults, while the four helpers of a lone laggard read 0.35 GB with no more faults than others.
  Helpers are now excused, and probes are lent to other nodes than them. That cure has not run on those machines.
- **Lifts still wait for their slowest node.** One that lent its probes needed 13 s for its climbs where most needed 3 to 6. It keeps the other rungs, a seventh of the probes and all new proofs, and all its calls share its core.

## Not done

- No kill or pause was timed at full size, or with cold second indexes.
- A pass could go on without a late section and take its records in the next. That would make the slow node's total the limit, instead of each pass's slowest.
- The lags live in the leading gateway's memory, so a new one learns them again.
