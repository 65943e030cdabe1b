# Where the time goes

The main job is the night: the seconds from the delivery of the day's files to all committed lists, which are the full top 1,000, the day's, and 100 of the day for each bank.
Its full size is 25 billion records in 50 banks, on 1,000 one-core machines with 4 GiB, 40 ms from the coordinators, under the default caps. The banks' sizes follow Zipf's law, from about 222 machines down to 4.
This file gets one table before each choice of what to speed up, and one after each big change.

## 0.6.0, on under a quarter of the full size

**This is `e47247a2` on 5.6 billion records, since a bank of 222 did not come up.** There were 49 banks: of 40, 20, 12, 8 and 6 machines, four of 4 and forty of 3, with 25 million records a machine.
The data was held back from development, and derives its features from cardholders and merchants of very uneven popularity. `payments` is no easier: an older build took 150 s for it in 50 banks, and sent 174,000 records.

Each figure is one run. Nights were 90 s apart, which leaves background work little time. The loaders stood by.
The machines were virtual: their traffic passed through tunnels on the same core, their hosts took some of their time, and their processors differed by up to a factor of two.

### The limit

**An ordinary night took 126 s, where this hardware could need about 8.** The peak, with three times the arrivals, took 182 s against about 14.
The limit is reasoned from measured unit costs, for `payments` at the full size:

| Part | Seconds |
|---|---|
| Three copies of a machine's 250,000 arrivals | 2 |
| Three coordinators relay 700 MB | 4.5 |
| Beside that, a node's bounds, 100,000 probes and 18,000 exact searches with their messages, at a prototype's prices | 3, overlapped |
| Round trips, the start and the commit | 1.8 |

The peak's load and bounds take three times as long. The held-back data's searches cost up to four times those of `payments`.

### An ordinary night

| Phase | Half; 90%; the last, in seconds | Computing | Sending | On disk | Lost to the host | Waiting |
|---|---|---|---|---|---|---|
| Load and expiry, by machine | 6.7; 11.5; 14.4 | 37% | 20% | 0% | 6% | 38% |
| Polling for the last load, and starting the command | 7.8 | | | | | |
| The day's lists: the first pass, by bank | 13.7; 16.3; 22.2 | | | | | |
| Their last records leave, by bank | 86.6; 87.4; 93.5 | | | | | |
| Their commit | 95.9 | 26% | 9% | 0% | 3% | 62% |
| The leading coordinator meanwhile | | 31% | 25% | 0% | 7% | 38% |
| The full list, which starts only then | 7.9 | 16% | 11% | 0% | 3% | 71% |

The shares are means over the nodes, from the kernel's counters: for the load up to its 90%, and for a list up to its commit. Sending is the socket threads, the kernel's work for the loader, and the tunnels. An idle machine shows 3% computing and 5% sending.

- **Nodes mostly wait, for rounds.** The day's lists took 13, and each waits for the slowest of 49 banks and for the coordinator, which used 54 CPU seconds.
- **The banks' own lists are most of the night.** The shared cut-off was final after a third of the time. Of 98,755 candidates, 80,000 left later. Each went to all banks: 856 MB.
- **A node also does too much.** It used 34 CPU seconds for those lists: 2 for its own arrivals, 7 for probes and 8 for exact searches. The other half is outside the searches.

### Why the last were last

- **More work: the last loads were all in the largest bank.** The median took 5.7 s in banks of 3, and 11.9 s in the bank of 40. At the peak it was 12 and 34 s.
- **Slower machines: the busiest nodes were small banks' on slow hosts.** The median node lost 2 s to its host, and the worst 32 s.

### Other nights

| Night | Load | The day's lists | The full list | **All** | Records that left |
|---|---|---|---|---|---|
| The first run | | 103 | 35 | | 100,700 |
| Ordinary | 14 | 96 | 8 | **126** | 99,900 |
| The cut-off falls from 198 to 161 | 14 | 88 | 37 | **145** | 110,800 |
| The peak, with a profiler on six machines | 38 | 101 | 32 | **182** | 95,300 |
| A node of the bank of 40 is killed after 40 s, and the leading gateway of the bank of 20 after 70 s | 20 | 214 | 52 | **292** | 102,700 |

On the last night, the first pass took 85 s where half the banks needed 18, and the bank of 40 read 5.5 GB on each node. Not all of that is the failures: a node of an undisturbed bank was busy for 189 s of 214, probably with its index's upkeep.
A cold run of that night gave the same full list after 319 s, and had not finished the day's after 540. **No other list was checked.**

### The bank of 222

It was loaded beside those banks, with 25 million records from each machine at once.

- At its founding, 23 running machines were taken for silent.
- 219 loads were confirmed within 13 minutes, where the other banks took 4 to 9.
- After nine minutes its Raft leader lost its quorum. Then the kernel killed two of the three members for lack of memory: each held 2.2 GB, beside its own loader.
- The catalog held 1.6 million pieces, and the leader had 787 threads. Half of a member's profile was its own share's chores: indexing, joins of ids, compaction and repair.
- The two were restarted. Four minutes later status still said that no member answers, and the trial gave the bank up.

### What we chose from it

Machines mostly waited, so the solver's coordination changes first: no rounds that wait for every bank. Loads were busy and grew with the bank, so each machine gets less to do, and no member's work may grow with the square of a bank.

## After the rebuild, in the largest bank

[A bank of 222](a-bank-of-222.md#where-night-3s-187-s-went) has the table for `2d3497ef`, in four banks with 5.8 billion records. The full size has not been run.
