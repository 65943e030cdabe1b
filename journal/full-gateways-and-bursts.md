# A full gateway, and a burst with older neighbors

## The gateway's open records

Since the regions went, a gateway held every record that its shards had handed over, at about 1.3 KB each with 40 features and 50 neighbors. A new gateway also read the shards' whole logs at once.
Now a run's open records take at most a third of the run's heap, which is about 800,000 on a machine of 4 GiB. What has no room waits in its shard's log.

| A full gateway | Records that left on `plans`, with room for 250 |
|---|---|
| Never happens: the room is unlimited | 600 |
| Lets go of the settled ones, and takes no more until some have left | 4,257 |
| Also keeps only the id and bound of those far under what waits, and fetches them again when they are due | 600 |

The second row fills with groups' members that are bounded by 0 while there is no cut-off, and only their leaving makes room. The third is kept. It has the second as its last resort, which makes it end.

Two mistakes showed only on a burst. Searched records have the lowest bounds, so they were put aside first and searched for again: a wave's best are now spared. And a fetched record whose probe found nothing passed for bounded, so such records were searched 64 at a time.

About 40 bytes stay for each record that has passed through. The bound is for each run, not for all of a gateway's together.

## The burst

Its members can't bound each other as neighbors, but a score bounds the records around it. [The waves](fewer-waves.md#a-burst-with-older-neighbors) took the highest bounds, which lie side by side, so most verdicts repeated each other.
With `neighbors-before=7d` the probes also gave the members no useful bound, and nearly each had an exact search.

Now a searched record bounds those around it too, and a wave takes only an even net. Its mesh is the distance within which the nearest verdict would do, or else half the distance to that verdict.

All figures are single runs on three cores, of the day's list with 100 for each bank, under the default caps.

| `SolverProfile burst 3 1 300000` over five days, `-Dolder=0`: 48,000 | Seconds | Records that left |
|---|---|---|
| Before | 28 | 24,724 |
| With the first form of the net | 10 | 8,491 |

| `aloof bench burst --banks 3 --nodes 1 --days 10 --older --expire --seed 1` | The burst | Seconds | CPU seconds of exact searches | Records that left | An ordinary night's seconds |
|---|---|---|---|---|---|
| `--weights 5,1,1 --records 1750000`, before | 100,000 | 109 | 204 | 1,651 | 16 |
| The same, with a net that only verdicts refine | | 111 | 40 | 4,084 | 17 |
| The same, now | | 27 | 39 | 2,677 | 15 |
| `--weights 25,1,1 --records 5400000`, now | 400,000 | 126 | 245 | 4,148 | Not run |
| `--weights 25,1,1 --records 13500000`, now | A million | **Stopped after 350, before its first wave** | | | 175, with an earlier form |

"Now" includes other changes of the same day. The lists of 100,000 and 400,000 have the digests that a separate nested loop gave. `--check` can't do that in time, since no member's loop ends early.
The first bank holds most records here, so its searches alone nearly rank the burst, and the net lets out more than searching for every member did.
A burst of 500,000 in one JVM, with room for 320,000, took 71 s and let out 3,496.

**What failed.** A net that only verdicts refine had a few records searched, was drawn anew over all the others, and so on for hundreds of passes. Sorting the records for it, and drawing it after every small pass, stalled a million at the gateway.

## What is left

- **A million still miss the goal** of five ordinary nights. At 400,000, four fifths of the CPU go to 75,000 exact searches at home, at about 3.3 ms each.
- 44,000 of those were in one count, whose level was 875.5 for a cut-off of 875.7. Levels come from a histogram. A bin is 0.04% of a score, which is about the burst's whole spread.
- The ordinary night of 1.35 million arrivals also spent 256 CPU seconds on exact searches. We suspect that probes choose cells which hold no older records. That was not examined, nor run on the earlier build.
- A rerun draws another net. In `BurstTest` it lets out one new record beside about 1,000.
- Only questions whose window holds no neighbors get a net.
