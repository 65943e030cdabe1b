# Starting from the last run's cut-off and radii

## The problem

Once nodes [searched only what had changed](search-notes.md), a next night at 14 banks of 2 nodes was mostly waiting. In a profile
of all 31 processes on `cards`, the solver's threads had 36% of the samples, the threads that serve calls 18%, the sockets 16% and the
compilers 18%, with no method over 3%. The run made 18 exchanges with the banks, and on `planted` 35. On
[840 machines](many-machines.md) each exchange waits for the slowest of 14 one-core gateways.

Most of those exchanges only found out again what the last night had shown: where the cut-off is, and how far each candidate's 50th neighbor is.

## What was built

The leading coordinator keeps both, in memory, as guesses.

- **The cut-off.** Batches are 1.25 `top` at once, down to the last cut-off. That is the limit that the first batch always had.
- **A floor** 20 places under it goes to the banks, which then take and probe in one wide pass instead of widening by fours.
- **A radius for each candidate** replaces its probe. Any radius that holds k records holds the k nearest, so the guess checks itself, and
  one that fails costs one more exchange.
- **A batch of under `top`/20 is not probed**, on any night.

14 banks of 2 nodes of a million records, in one JVM, on the next night:

| | Rounds | Calls a node | MB between sites | Disclosed |
|---|---|---|---|---|
| `cards`, before | 4 | 14 | 10.2 | 2,140 |
| After | 3 | 8 | 8.7 | 2,140 |
| `planted`, before | 7 | 38 | 24.0 | 4,492 |
| After | 4 | 17 | 20.6 | 4,619 |

The price is 3% more disclosures on `planted`, since records in one batch can't settle each other. Times are in
[the figures](figures-of-0.1.0.md).

## Options

| Option | Verdict |
|---|---|
| Each gateway remembers the cut-off by itself | Not built. It needs no new field, but banks would stop trusting it in different rounds, and the coordinator couldn't enlarge its batches |
| Batches that double while above the last cut-off | Not built. One round fewer on `planted`, for a weaker limit on what an outage can draw out |
| Guess the radius from the spacing of the last distances, which suits any dimension | Not built. It can pass the radius of the nodes' notes, and then every node searches in full. The guess is the notes' own 3% |
| Search exactly at home for all above the floor in the first survey | Not built. On `planted` that is 20,000 records, of which other banks' candidates settle three quarters for nothing |
| A first pass 1, 4 or 16 times as wide as a cold one | 24, 18 and 17 calls a node on `planted`; with 20 nodes a bank, 47, 46 and 32 calls, and 77, 79 and 51 MB inside a bank. 16 was kept |

## What went wrong

We had written that a wrong guess costs only time. The review showed a run that ended at its cap where a cold run committed, and then did so on
every retry, since only a finished run replaced the precedent. After half of the records returned, a run disclosed 333 records against
a cold run's 274. Now a bank gives guessed batches only half of its cap, and a run that ends out of reach drops its precedent.
