# What the fixes of 0.4.0 cost

    ./aloof bench cards --nodes 2 --uneven --records 28000000 --seed 511207 --steps cold,cold,next

Release 0.3.0 (d8caa77) and 187a028 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores.
All runs of a snapshot gave the same digest, in both versions. Times are seconds, in the order of the runs.

| Step | 0.3.0 | 187a028 | Medians' ratio |
|---|---|---|---|
| First load | 41.4, 29.0, 29.0 | 28.2, 29.8, 30.2 | 1.03 |
| First cold run | 7.76, 6.55, 6.72 | 6.87, 7.05, 7.31 | 1.05 |
| Second cold run | 3.84, 3.55, 3.62 | 3.69, 3.76, 3.99 | 1.04 |
| A night: load, deletion and run | 1.67, 1.64, 1.80 | 1.72, 1.79, 1.75 | 1.05 |
| That run's new records | 28, 21, 32 | 36, 39, 46 | 1.4 |
| That run's MB between sites | 7.61, 7.62, 7.71 | 7.96, 8.07, 7.92 | 1.04 |

Each median time lies inside 0.3.0's range. The first round of 0.3.0 waited for its host's CPUs, which widens that range.
The bytes now include the commit and the banks' copies of the list.

The benchmark's loader doesn't wait for the ledger's confirmation, as the commands do, so that cost is not in these times.
Runs near a cap, which now go in rounds, were not timed either.

## Again, near the end of the round

The same with seed 730419, and 4e689c29, which has the bound on a node's working memory. The digests were equal again.

| Step | 0.3.0 | 4e689c29 | Medians' ratio |
|---|---|---|---|
| First load | 39.2, 25.8, 25.5 | 28.2, 28.1, 26.8 | 1.09 |
| First cold run | 6.31, 6.76, 6.30 | 7.17, 7.08, 6.35 | 1.12 |
| Second cold run | 3.70, 3.29, 3.21 | 3.74, 3.63, 3.29 | 1.10 |
| A night: load, deletion and run | 1.60, 1.55, 1.45 | 1.60, 1.69, 1.62 | 1.05 |
| That run's new records | 50, 21, 25 | 34, 31, 56 | 1.4 |
| That run's MB between sites | 7.74, 7.77, 7.73 | 8.13, 8.07, 8.11 | 1.05 |

The first cold run and the night now lie outside 0.3.0's range. So the round's fixes cost about a tenth of a cold run, and a twentieth of a night.

## Why that night let out more new records

It is no regression. A record is new if no earlier run let it out, so a night's count depends on how many needless records the two cold runs before it happened to send.
The rule that counts them is the same in both versions. The outputs at 28 million were not kept, so this is from smaller sizes, with the same seed, on four busy cores.
Each cell has the new records of each run, and then their sum.

| Size and steps | 0.3.0 | da52eb0 |
|---|---|---|
| 2.8 million, 14 banks of 2 nodes; `cold,cold,next` | 2,293 + 229 + **20** = 2,542 | 2,197 + 8 + **45** = 2,250 |
| 1 million, 4 banks of 1 node; `cold,cold,next` | 1,732 + 0 + **6** = 1,738 | 1,565 + 49 + **7** = 1,621 |
| | 1,683 + 0 + **6** = 1,689 | 1,489 + 45 + **8** = 1,542 |
| | 1,688 + 31 + **7** = 1,726 | 1,471 + 1 + **20** = 1,492 |
| The same; `cold,next` | 1,628 + **8** = 1,636 | 1,625 + **7** = 1,632 |
| | 1,489 + **12** = 1,501 | 1,614 + **7** = 1,621 |
| | 1,523 + **10** = 1,533 | 1,489 + **15** = 1,504 |

The night itself sent no more: 2,226 records against 0.3.0's 2,247 at 2.8 million, and 1,484 to 1,499 against 1,492 to 1,501 at 1 million.
In both versions its new ones are the more, the fewer had left before. Why the cold runs mostly wasted fewer than 0.3.0's was not isolated.
