# What a node does besides searching

## The problem

On one core, all of a node's work adds to [the night](realistic-night.md). The profiles of the trial on 35 machines showed these:

- A waiting node looked up every piece several times a second, and listed the index's folder once for each of its shards, and once for each file of proofs that it read.
- A node that had waited 20 s for another bank took the run for over, and began to tidy. Scrubs went on at 1 MB/s all through, and compactions were planned between a night's loads.
- Each load that the index followed scanned all its references again.

## Measured

One node of 25 million `payments`, alone in its bank and pinned to one core, with all data in memory. So it had a third of a real node's pieces, no stand-in's indexes and no copies to relay.
A night was three loads, an expiry and the day's top 6, the second night after a restart. The builds took turns, on different nights. The machine's load was 35 to 110 on 32 cores, and its host took up to half of a core.

The changes were timed together. Each row has the sampled CPU seconds of the code that one change touches.

| Change | Before | After |
|---|---|---|
| Masks are kept while records only arrive. References are read 32 blocks at once, and only those on mixed pages are looked up | 0.60, 0.64, 0.62 | 0.34, 0.35, 0.36 |
| Compaction waits from a large load until its runs end (`NightWatch`). The work is only put off | 0.28, 0.26, 0.25 | 0, 0, 0.01 |
| So do scrubs, which also read about 110 MB | 0.11, 0.09, 0.09 | 0, 0, 0 |
| Stored ids are sifted by one bit of their prints | 0.26, 0.30, 0.24 | 0.19, 0.13, 0.18 |
| Chores skip inputs that have not changed | 0.12, 0.13, 0.11 | 0.03, 0.04, 0.03 |
| All chores | 2.5, 2.7, 2.9 | 1.6, 1.7, 2.1 |
| The whole process in loads and expiry, with its compiler and the profiler | 6.4, 6.4, 6.6 | 5.7, 6.0, 6.3 |
| In the 25 s after the run, with the profiler's end | 1.5, 1.5, 1.5 | 1.0, 1.1, 1.1 |

Tidying waits like compaction, which only a test shows: no run here paused for 20 s. The index's erasure keeps its five minutes, so it can still fall into a run.

Of the 6 s from `aloof run` to the nodes' work, one trial's night had 2.7 in the command and 2.4 in opening the indexes. Only a load made a class archive, and an operator's machine never loads.
Now its first run does. Asking again for a committed run took 2.7, 2.4 and 2.5 CPU seconds, and takes 1.7, 1.6 and 1.5. The run that saves the archive took 4.9.

## Between nights

The same node, with no snapshot kept. Bytes are those passed to `write`. Each day was erased at once by `aloof compact --end-undo`. The three days followed a catching up on fourteen, so they are no steady state.

| | Measured | Goal |
|---|---|---|
| MB that arrived | 54, 57, 38 | |
| MB written by tidying | 53, 78, 95 | |
| By erasing the expired day | 506, 125, 557 | |
| Both, over what arrived | 10.4, 3.6 and 17, or 9.5 together | 10: **missed on two days** |
| Erasing 1,000 scattered rows, CPU seconds | 2.8, 3.4, 2.7, after 1.1 to 1.3 for their deletion | 5 |
| An upload of 100 rows with times, a second apart: median (range) of 15 | 0.39 s (0.20 to 0.71) | 0.3: **missed** |
| Without times, in a row | 2.0 s (1.2 to 3.8) | |
| The same after the change below: three series from a restart on | 0.44, 0.33 and 0.25 s. The first upload took 5.6 | Met only once warm |

The erasure of 1,000 rows wrote 32 MB, for which the system counted 400, probably by whole large pages.

A load without a time column warns if the bank's records have times. For that every node sorted all its rows into days, which was three quarters of an upload's CPU. Now it asks only for the sum, as an expiry does.

## Wrong guesses

- Putting off a compaction's plan also put off the start of its ten minutes to erasure, which a test caught. They now count from when the plan was due.
- We expected a gain from the expiry's count. It took 0.02 s a night here.

## Left

- A waiting member still uses up to 4% of its core here, where the aim was 1. Sockets, Raft and the stall watch take one point, and we did not trace most of the rest. An idle index is no longer mapped again every 15 s, which had taken 0.4 points. That was not timed afterwards.
- Each load packs all fresh rows again. That grew from 0.4 to 0.9 s a night over ten nights without tidying.
- Storing and checking the pieces took 0.25 s. The loader and the transport are unchanged, so a day's load is still far from its roofline.
- `aloof counts` still goes through the time of each row in pieces that span days.
