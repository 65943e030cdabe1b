# Dead, silent and slow machines

**Problem.** On 3 banks of 4 nodes a run of 3 s took 12 s after a leader was killed, and 47 s with a leading gateway at a tenth of its speed.
In a bank of 52 one-core machines the opposite error was the dear one: loaded machines pause for seconds, and each false alarm starts indexes of millions of rows.
Shorter timeouts would trade one for the other. So each kind of trouble has a sign of its own.

| Trouble | Sign | Can a busy machine give it? |
|---|---|---|
| Dead | The host refuses the connection | No |
| Silent | No heartbeat | Yes, so a run waits as long as the cure would cost: 3.5 s and 2 µs for each row of a partition |
| Slow | Four samples in a row in which the process's own sleeps take four times as long, and it gets no CPU time either | Only if other processes take three quarters of its core |

Other options:

- **Judge nodes by their reply times.** Steps go through a tree, and regions are uneven, so a late reply doesn't name its cause. The old rule for a node far behind the median stays as the last resort.
- **The run's own index time as the price of a false alarm,** as before. With stored indexes it is near zero on every warm night.
- **Late sleeps alone.** A leading gateway that is busy would look slow beside its idle followers, and the lead would go round.
- **Standby links to every coordinator.** They cost handshakes all day. A gateway now dials the others only while its link is quiet for 1.5 s, and keeps that link until one of them welcomes it.

## Elections

Ratis sleeps a whole timeout and then asks whether a whole one has passed, so it takes 2.4 to 6 s, also after a resignation. `LeaderWatch` only picks the moment:
when a majority finds the port closed, the leader resigned, or it silent for 2.4 s and for twice its longest recent pause.

The first version gained nothing, and its unit tests passed. Ratis drops a request to stand unless it comes in the known leader's name, and says so only in its reply.

| Seconds, from logs, one trial each | The first version | Now |
|---|---|---|
| From a killed coordinator's closed link to the bank's next link | 3.1 | 1.1 |

## Stand-ins

While it waited, the gateway copied every partition's list of machines and took one lock for each of them at every poll: half a core with 52 machines.
The lists are now views, the roster is read without a lock, and a section that is well is looked at five times a second, not at every reply.

The first idle holder used to stand in, though only the second choice has the index. Always waiting for that one failed `ShardsTest`: with three nodes lost, their partitions queued at a few holders.
It is now waited for as long as an index would take.

## A paused gateway

It added about 8 s to a run. Seconds after the pause, from the logs of one trial each:

| | Before | Now |
|---|---|---|
| The successor is elected | 2.5 | 2.6 |
| It is linked | 4.9 | 2.9 |
| The run ends | 10.1 | 8.4 |

The fence gave the old link all its 5 s, to keep [clones](incarnations.md) out.

| Option | Verdict |
|---|---|
| Admit any later term once the old link is quiet | A clone would win in a 2 s hiccup of the line |
| The hello names the last term in which its process followed a leader | Built first. We thought a clone's failover out of that very term too unlikely, but [it took a healthy bank's link](bugs/operator-clone-passes-for-a-successor.md) |
| The hello names a random number from the memory of the leader that it followed | Chosen. If that is the holder's, the fence waits only until the link is quiet. It rides on Raft's appends, so it needs no calls of its own, as we had thought |

The new gateway's first two steps still took `BankRun.NEWS_WAIT` of 1 s each. We guessed that the coordinator sent the log late, and that was wrong.
A trace of all calls showed the nodes waiting for the paused machine, and the gateway waiting for them. No timeout was shortened, and none of these cures accuses a machine:

| A node waited for | Before | Now |
|---|---|---|
| The catalog, if its favorite member was the paused one | 4.5 s | It asks the others too after 0.5 s, or up to 3.75 s when its pings show overload |
| A stand-in's slices of recent loads | Up to 4.5 s | The same, among the holders. One that is slow or owes a ping is asked last |
| Newer proofs | 0.5 s for each stand-in's shard in turn | 20 ms more once one holder has answered. A node without a copy still waits |

On 32 quiet cores the struck run took 5.5 to 6.0 s with the first and third cure (four trials), and 4.3 to 4.8 s with all (five).

## A slow machine on many cores

On a quiet machine no slow process was left out at all, though that worked on six saturated cores. In its 10 ms of every 100 it ran many threads at once.
Samples of 205 ms held up to 250 ms of CPU time, and the watch divided that by the two cores of `-XX:ActiveProcessorCount`. So it passed for busy.

| Option | Verdict |
|---|---|
| Take the wait in the run queue out of the sleeps' lateness | Pauses for garbage would count as stalls, on one core too |
| Always divide by the cores of the affinity mask | A busy container with a quota of one core on a large host would call itself slow |
| The same, unless there is a quota | Chosen. Nothing changes on one core or under a quota |

| Later runs in seconds, where 0.6 is usual, with a slow | Node | Gateway | Coordinator |
|---|---|---|---|
| Before, one trial | 2.7 to 3.4 | 4.9, 5.0 | 1.7 to 2.8 |
| With the real cores, one trial | 1.2, 1.6 | 1.2 | 0.6 to 0.9 |
| Its stand-ins also start at once, and fetch slices from others, two trials | 0.6 to 1.1 | 0.6 to 0.8 | |

## What a failure costs

Commit e392986c on a quiet 32-core AMD EPYC: 3 banks of 4 nodes with three million `cards`, beside two loaders, 2 scores and 40 reads a second.
Each round had a new cluster, and each fault lasted at least 7 s. Every answer was right, and each round had two resignations, for its two slowed leaders.

| Seconds | Round 1 | 2 | 3 | Goal |
|---|---|---|---|---|
| No fault, median of six | 0.61 | 0.58 | 0.57 | |
| Added by killing the leading coordinator | 0.8 | 0.9 | 1.0 | 3: met |
| ... a leading gateway | 1.3 | 1.6 | 1.4 | met |
| ... a node | 0.7 | 0.8 | 0.6 | met |
| Added by pausing the leading coordinator | 3.0 | 3.2 | 3.2 | 5: met |
| ... a leading gateway | 4.0 | 3.7 | 3.9 | met |
| ... a node | 4.8 | 4.3 | 4.4 | met, narrowly |

| Times as long: the next run, and the slowest after it | Round 1 | 2 | 3 |
|---|---|---|---|
| The coordinator at a tenth of its speed | 2.8, 1.0 | 1.1, 1.1 | 1.1, 1.0 |
| A gateway | 2.4, 1.2 | 1.3, 1.3 | 1.4, 1.47 |
| A node | 1.6, 1.3 | 1.52, 1.3 | 1.4, 1.2 |

So 4 of 27 later runs missed the goal of 1.5, each the first after the struck one. Those start about 2 to 3 s into the fault, and a hand-over took 2.4 s in a log.
Fewer samples would hurry that, at the price of false alarms. The struck runs took 1.2 to 4.3 s.

The commit before these changes, f4a60614, got one round, which its host disturbed: 0.9 to 1.6 s without a fault, 7.0 with a paused gateway and 8.4 with a paused node.

### Earlier, on a busy machine

Commit 1f4fd2b3, 3 banks of 4 nodes with a million records, beside two loaders, 2 scores and 40 reads a second. All shared six saturated cores, and the machine's others were busy too.
Three rounds on one cluster. Every answer was right.

| Seconds | Round 1 | 2 | 3 | Goal |
|---|---|---|---|---|
| No fault, median of three | 2.62 | 1.91 | 4.28 | |
| Added by killing the leading coordinator | 0.3 | 0.3 | 0.7 | 3: met |
| ... a leading gateway | 0.8 | 2.3 | 2.3 | met |
| ... a node | 1.8 | 3.02 | 0.9 | just missed |
| Added by pausing the leading coordinator | 2.7 | 5.5 | 2.3 | 5: missed |
| ... a leading gateway | 4.8 | 7.6 | 6.6 | missed |
| ... a node | 5.8 | 6.8 | 3.3 | missed |
| Two later runs, with the coordinator at a tenth of its speed | 2.4, 2.1 | 2.0, 2.8 | 1.8, 1.8 | 1.5 times: met |
| ... a gateway | 4.5, 4.7 | 15.4, 16.3 | 4.0, 4.1 | missed |
| ... a node | 4.9, 4.3 | 9.0, 10.1 | 5.2, 3.2 | missed |

Round 3 began in a slow spell, so its added times flatter. The end of round 2 may lie in the same spell, or its slow machine was still given work: the lead was handed over after 4 s, and the logs tell no more.
The runs that slowness struck took 4.1 to 5.7 s for the coordinator, 9.9 to 18.9 for a gateway, and 2.5 to 10.6 for a node.

## Runs without a fault

They are slower than 0.4.0's at this size. Both clusters were up, and took turns:

| Seconds, two runs a turn | 0.4.0 | 1f4fd2b3 |
|---|---|---|
| Alone | 1.7, 1.0; 1.5, 1.1; 1.1, 0.9 | 2.2, 1.9; 2.2, 1.7; 1.5, 1.2 |
| Under traffic | 2.0, 2.0; 1.6, 1.7; 1.4, 1.7 | 3.7, 3.8; 2.9, 3.6; 1.9, 2.0 |

We guessed at the proofs, which cost six calls and three synced files for each of a node's ten partitions. They did make 320 of a bank's 410 calls for a run.
With one call for each other node, a run's CPU time on six busy cores fell from 12.1 to 10.8 s, and later from 11.3 to 8.8 s, on one cluster each. But the gap stays.
On the quiet machine, with a million records and new clusters in turn:

| Medians of three clusters | 0.4.0 | With one call a node |
|---|---|---|
| Alone, seconds | 0.33, 0.32, 0.31 | 0.51, 0.47, 0.48 |
| ... the last run's phase "bounds and scores" | 0.13, 0.13, 0.14 | 0.31, 0.27, 0.26 |
| ... mean CPU seconds a run | 6.8, 6.7, 6.4 | 10.5, 10.5, 10.5 |
| Under traffic, seconds | 0.37, 0.37, 0.35 | 0.61, 0.60, 0.58 |

One profile of each, on the busy machine, gives the proofs 0.6 CPU seconds a run, and `index.search` 2.0 against 0.85. Climbs and searches both doubled, and why is not shown.
The climbs also wait for two steps that check the proofs. Saving proofs only after a run was not built, since a crash would lose more of them.
