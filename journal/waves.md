# The ladder in waves

## The problem

In 49 banks a night's lists took 104 s, and the hardware needs about 6 ([the table](where-the-time-goes.md)). Nodes waited for 62% of that time, through 13 rounds. Every candidate went to every bank, in small batches, and the lists took turns.
Floors, guidance, passes and regions steer each other, and three attempts at tuning them had missed. So the drivers are replaced. The new ones began behind a switch, and are now [the default](waves-by-default.md).

## The design, and where it left its model

A counting model had proposed one ladder, three waves without prediction, banks that drive, a hub that only merges, and lots in place of nominees. The ladder, the cascade abroad and the hub's part are as it said. These are not:

| The model | Built | Why |
|---|---|---|
| A funnel of fixed size, then all that reaches the cut-off | A narrow first wave, and later ones down to a **level** | See the next section |
| Banks need not keep step | They do, and count their ready records before each wave | Otherwise a bank without outliers sends its share all the same. It also leaves ties, limits and the end to one place. It costs a barrier, which has not been timed in 50 banks |
| Lots alone | One nominee a group in each bank, and lots among those | Without nominees, whole groups left at once: 6,007 against 3,608 on `niches` |
| Only lots go to all banks | Also each candidate with two open neighbors at home | They settle others as neighbors. 8,204 against 6,191 on a cold `payments`, and 2,274 against 1,258 on its next night, with the margin below |
| Lists share their batches | They run side by side, each with its own | A warm full list is about 1% of a night's candidates, and so neither can hold the other up. Not measured apart |
| One node owns each batch | A tree of four ways over a ring, from another root each time | An owner would send a batch 221 times. A node calls the same twelve peers wherever the root is |
| The gateway has every open record | Each shard takes its own through 4 and 16 sections | By arithmetic that cuts a large bank's gateway from 190 to 50 MB a night |
| A bank keeps a candidate's values between rungs | Each message brings them | Nothing to lose in a failover. By arithmetic it costs 60% more bytes of values, so it is the first thing to try if the hub is the limit |

## Records that leave

All counts are from one JVM with 14 banks of 6, 3, 2, 2 and ten times 1 node, 60,000 records a node, seed 1, top 1,000 and no cap. They are single runs, and the old solver's vary by a few percent with the order of replies. Every list had the old solver's digest.

**No prediction failed.** The first cut-off is the lowest of a thousand scores, and far under its end, so the second wave is always full. The model's floors were 20 to 50 times the lists, where that hardly shows. Here they are 1 to 5 times.

| Waves on `cards` | Cold | The day's, with own lists | The day's alone |
|---|---|---|---|
| The old solver | 2,267 | 2,716 | 1,874 |
| A narrow first wave, and each later one twice all before | 3,007 | 8,214 | 3,005 |
| The same, down to the level | 2,403 | 2,705 | 1,921 |

The model's wide funnel was tried once, on `payments` in other banks: 13,012 against 5,137 cold, and 6,830 against 4,451 for the day.
The level is one number a wave. Each ready record is expected to score the same share of its bound as one of the last 128 candidates, and the level is the cut-off of a slightly longer list of those. Nothing else depends on it.

Now, with the old solver's count first:

| Workload | Cold | Next night | The one after | The day's, with own lists | The day's alone |
|---|---|---|---|---|---|
| `payments` | 4,638; 5,672 | 1,236; 1,227 | 1,219; 1,197 | 3,530; 3,700 | **2,631; 3,035** |
| `cards` | 2,267; 2,403 | 1,144; 1,133 | 1,101; 1,117 | 2,716; 2,705 | 1,874; 2,019 |
| `segments` | 2,812; 3,661 | 1,273; 1,101 | 1,123; 1,064 | **1,593; 1,851** | 1,010; 1,023 |
| `groups` | **2,494; 3,764** | 1,158; 1,077 | 1,142; 1,095 | 3,320; 3,163 | 2,128; 2,095 |
| `visitors` | 2,463; 2,414 | 1,041; 1,044 | 1,057; 1,034 | 2,729; 2,740 | 1,867; 1,865 |
| `niches` | 3,022; 3,601 | 1,153; 1,195 | 1,113; 1,106 | 2,787; 2,774 | 1,968; 1,989 |
| `gauss` | 19,435; 19,629 | 2,109; 2,022 | **1,564; 1,856** | 6,097; 6,242 | 4,740; 4,748 |
| `duplicates` | 1,072; 1,108 | 1,043; 1,071 | 1,034; 1,071 | 2,538; 2,541 | 1,775; 1,933 |
| `one-hot` | 41,189; 48,231 | 16,930; 8,494 | 8,057; 4,609 | 7,959; 9,138 | 5,262; 4,558 |
| `cube` | 13,416; 16,058 | 5,381; 3,320 | **2,155; 2,568** | 2,568; 2,601 | 1,838; 1,829 |
| `copies` | **4,434; 9,280** | 22,778; 7,221 | 7,951; 5,956 | 2,762; 2,627 | 1,907; 1,855 |
| `plans` | **2,186; 6,207** | **2,897; 4,300** | **3,538; 4,231** | 4,683; 4,788 | 3,081; 2,793 |

The goal is at most 15% more, and half as many again in a cold run. The bold ones miss it, and only `copies` and `plans` by much. There thousands tie the cut-off beside equal records. Only a verdict of 0 on one of those settles the tie, and it doesn't always leave first.
The day's lists took two to five waves. **The bytes between sites are no fewer at this size,** and for a full list half as many again: 14 small banks skip most rungs, and each rung sends the values anew.

### What went wrong on the way

- **A proof needs room.** A candidate stopped as soon as a probe took it under the cut-off, and then its rounded rings were over it. So `gauss` sent 5,288 on its second night. A full list's candidates now climb to 97% of the cut-off, and it sends 2,022.
- **A tie's hints came back each night:** 16,385 on `cube`. A proven candidate's hint is now just under its score.
- **Lots went off when lone records filled one wave,** and the next sent whole groups. They now stay on.
- **Lots never ended on `plans`** (323 waves), since a center counted as a repeat of one from an earlier wave. Only those of one wave count now.
- **Lots for all records** made the outliers wait at random, and the cut-off crawled. They are now for tight groups, and for lone records only in a bank where a quarter of those turned out to be groups.
- **After a recall or a failover the first wave took the whole credit:** 2,958 against 352. The tester, a model, found it, and that a new gateway counted foreign points from 0.

## Against 0.6.0 on real processes

The waves are slower for the day's lists here, and let half as many records again out. The full list takes half the time. These are medians of three runs in turn, with the least and the most, on 32 vCPUs of an AMD EPYC that ran nothing else. The seed was new.

    ALOOF_JAVA_OPTS=-Daloof.waves=true ./aloof bench payments --records 14000000 --uneven --nodes 1 --seed 771203 --steps warm,day,night:2 --rest 5s

| The last night | 0.6.0 | Waves, `ea16e1f7` |
|---|---|---|
| Seconds to all lists | 4.71 (4.65, 5.59) | **6.31** (6.18, 6.75) |
| The full list; the day's | 4.71; 3.43 | 2.37; 6.31 |
| Records that left for the full list; for the day's | 1,334; 6,812 | 1,264; **10,154** |
| Rounds or waves for the day's | 4 | 2 |
| MB between sites | 33 | 57 |
| CPU seconds of exact searches; of all named rungs; of the rest | 32; 50; 35 | 11; 24; **102** |

The digests were the same.
The counts in one JVM, where these lists cost 5% more, did not predict this. [The causes, and the counts since,](sizing-the-waves.md) have their own entry.

The default, by rounds, has not slowed. With 5 million in 6 uneven banks of 2 nodes and seed 310877, the last night's lists took 2.85 s (2.27, 2.86) against 0.6.0's 2.87 (2.59, 3.77), and its load 2.16 (2.14, 2.16) against 2.64 (2.52, 2.72). The digests were the same.

## A bank of 222

[The first trial](a-bank-of-222.md) took 96 s for a day's lists, of which 56 were the first wave's work at home. The median node was idle for two thirds of that, and two to seven were saturated: their processors had half the speed, or lost a third to their hosts.

- Probes waited for those up to 2 s at each level of the tree, and each probe's seats were then sent to all nodes and awaited. Now probes leave out the slowest tenth, which the gateway learns from the searches' times, and nobody waits for seats.
- Every pass widened all rungs fourfold, so exact searches ran far under the final floor. Their proofs searched once more, and took 28 and 69 s. Now only the lowest rung with work widens.

These two came after that trial. In the second, the large bank's waves at home took 28 and 23 s, but the two have not been timed apart. Exact searches still wait for the slowest machine.

## What is left

- Two of the old limits in tests, which [are known bugs](waves-by-default.md).
- The gateway held 452,000 open records in a cold run of 5.5 billion. They have since [got a bound](full-gateways-and-bursts.md).
- A group that is settled at home gets no proof of the bank's own, so its members are probed for each night.
