# What a small bank does before its records leave

## The problem

On [168 machines](realistic-night.md) a small bank's nodes were busy for 14 s before the day's first candidate left, and for over twice that at the peak. All banks waited for them.
`SolverProfile -Dtop=2500 payments 1 4 25000000` is such a bank at real density, since about 2,500 of its day's records leave. Half of its CPU went to exact searches, at 1.1 ms a record and node.

We searched for a quarter of its open records at every depth. The table is of an ordinary day.

| Search of all four nodes | µs a node | The bound over the score at home: median; 90th percentile | Still open |
|---|---|---|---|
| The record's own node alone | | 14.6%; 39% | |
| 24 cells | 100 | 3.2%; 9.3% | 914 |
| 72 cells | | 1.7%; 4.5% | 779 |
| 144 cells | | 1.3%; 3.2% | 734 |
| 144 cells, measured from the stored values | 330 | 0.4%; 1.9% | 670 |
| Exact | 1,100 | 0 | 624 |

## What was wasted

| Waste | Cure |
|---|---|
| Until a run had a prediction, its level was 0. The planner then counted a step as a success only if it halved a bound, in the very pass that does most of a night's work | The guess is the least level until the floor leaves it |
| The planner learns from finished batches, and the first pass had only one. So every record took every step. A region of a large bank has too few records ever to learn | An exact search needs a reason of the record's own: it would settle if its bound shrank once more as in the deep probe |
| The first pass readied 32 batches of offers, at the peak mostly under the final cut-off | It readies 8, and the second pass is no wider. The stock that holds the floor up is the same as in a cold run |
| Every nominee of a wide group had a search for members, on all nodes | 64 go first and show whether it pays. Its price now follows the bank's probes |
| On the night of a falling cut-off, 600 groups left in 20 rounds while all lone records waited. Each verdict releases members that form new groups | Lone records go beside a handful of groups. In one JVM a cold run then took 15 rounds for 23 on `niches`, and 14 for 16 on `groups`, where 8% more left. [At full size it spared none](realistic-night.md#the-question-of-the-waste) |

The rule for exact searches, against the others that we counted on the same records:

| Exact search for | Searched, of 276; 209; 670 in three runs | Settled, of 25; 1; 46 |
|---|---|---|
| Half the deep probe's gain | 54; 16; 106 | 21; 1; 42 |
| **The same gain** | 97; 28; 180 | 25; 1; 43 |
| Twice the gain | 149; 45; 274 | 25; 1; 45 |
| A bound within 2% of the floor | 93; 56; 128 | 25; 1; 41 |

A fixed 2% does as well here, but would be fitted to this data and this size of bank.

## What each gained

These are CPU seconds a million records, in single runs on a busy machine, with equal digests. The first three rows are one bank of two nodes of 25 million. The others are the [model of 168 nodes](floors-and-wide-groups.md#the-model).

| | Before | Fewer readied, and the pilot | And the level, which the rule for exact searches needs |
|---|---|---|---|
| An ordinary day: exact searches at home; all | 0.082; 0.357 | 0.085; 0.343 | 0.034; 0.309 |
| The peak, likewise | 0.484; 1.068 | 0.314; 0.962 | 0.031; 0.546 |
| Sent on those days | 1,250; 1,253 | 1,250; 1,253 | 1,275; 1,395 |
| A falling cut-off: million searches for members; rounds; all CPU | 14.2; 22; 1.49 | 7.3; 25; 1.56 | 5.1; 18; 1.57 |
| The night after, likewise | 8.2; 11; 0.95 | 2.4; 9; 0.91 | 2.0; 9; 0.88 |

The peak sent a ninth more, since records were readied under a floor that then rose. They now get their exact search when it does.

## What failed

| Tried | Result |
|---|---|
| A tree trained on more of the rows that lie far from their centers, so that the tails get small cells (`5697f955`) | We expected the most from it. With 2 to 10% of the rows taken three to ten times as often, an ordinary day took 0.32 to 0.39 for 0.36, and the peak 0.93 to 1.11 for 1.07. Exact searches didn't change. The full list needed four times the probes, and the build a quarter more CPU |
| No native call after each touch of a block, since its fence might keep cache misses from overlapping | 0 to 5% on files of 25 million. Touching each page first gained nothing, and every second line lost a tenth |
| Touching 110 KB ahead, for 28 | 2 to 6% more. Not kept: it is within the noise |
