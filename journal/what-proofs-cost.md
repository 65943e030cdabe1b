# What proofs cost in CPU

## The question

On `gauss`, `groups` and `niches`, nights took 1.1 to 1.7 times as long as 0.4.0's, although they send far fewer records ([the comparison](against-0.4.0.md)).
We guessed that keeping proofs was the cause. **It is about a quarter of the gap on `gauss`, and the changes below don't close it.**

## Method

    aloof bench gauss --records 600000 --banks 6 --nodes 1 --seed 4711 --disclosure-cap 10000000 --steps cold,next:2

`groups` had 3 million records. All processes shared four cores of an overloaded machine, and async-profiler sampled them every 10 ms.
One build's cold run took 84 CPU seconds without the profiler, and 128 to 146 with it. So totals can't show a change of a few percent, and we compare single methods.
All runs of a workload had the same digests. `niches` was not profiled.

## Where the nodes' CPU goes

Seconds on `gauss`, one run each. The nights are added up.

| | Cold, 0.4.0 | New | Two nights, 0.4.0 | New |
|---|---|---|---|---|
| All | 112 | 147 | 37.0 | 51.2 |
| The JVM's compilers | 37 | 48 | 9.4 | 15.4 |
| The climb's probes | 7.0 | 9.6 | 1.6 | 4.6 |
| The gateway's answers, now with sealing | 3.8 | 8.0 | 2.0 | 2.4 |
| Making, counting, confirming and saving proofs | | 5.4 | | 4.0 |

Without the profiler the totals were 79 and 84 cold, and 27 and 33 for the nights.

- Compiling is a third of these runs, and the largest part of the gap. No method is over 6% of it.
- A night's probes cost three times as much. About 50,000 records are settled by a probe on their own node, and keep no proof. 0.4.0 remembered their neighbors, which is the likely reason.
  We didn't give them proofs: at about 100 parts each, the tables would grow several times.
- A cold run on `groups` took 88 s: 26 compiling, 6.4 on sockets, 6.4 in searches, 5.8 in climbs and 4.0 in regions. `TightGroups` took 0.7, and `NearPoints` 0.1.
  So no change to the handling of groups can bring a first run of this size to a third.

## Each change

The changes are in different methods, and each row is that method's CPU in ms, in single runs. None changes a message or a file.

| Change | Measured | Before | After | Kept |
|---|---|---|---|---|
| A shard counts its partitions side by side, with no message for each | `vouch`, two nights | 1,520; 1,330 | 550; 460 | Yes |
| Rings are thinned in arrays | Nodes, cold | 590; 730 | 70 | Yes |
| The same, and coarse rings are tried only if they can suffice | Nodes, cold | 590; 730 | 60 | Yes |
| | The coordinator's `Prover.judged`, cold | 350 | 60 | |
| The coordinator works out a proof's bound once, not for each bank | `ProofCheck`, two nights | 210 | 110 | Yes |
| A cache of 8,192 records' prints | `prove`, cold | 2,580; 2,040 | 2,570; 2,390 | No |
| New parts wait in arrays, not in a linked queue | The collector's workers, cold | 3,960; 4,340; 3,850 | 3,850 | No |

Together the kept ones save about 2.5% of a night's CPU, and under 1% of a cold run's.
We had expected a few central records to be the witnesses of most proofs, and the queue to explain the collector's scanning of old objects. Neither change showed a gain.

A night still writes 60 to 90 MB where 0.4.0 wrote 12, since proofs are saved as whole files, up to once a second. That is under 2% of its CPU.

## A second profile, after those changes

We looked for more to take out of `3cf56cbf`, and changed nothing. The command was the same, with 500,000 records, again on four cores of a busy machine.
Each build ran once with the profiler. These are the sampled seconds of the nodes and the coordinators, from up to 2.5 s before each list began. All digests were equal.

| | Cold, 0.4.0 | New | Two nights, 0.4.0 | New |
|---|---|---|---|---|
| All | 85.0 | 113.5 | 31.8 | 35.2 |
| The JVM's compilers | 26.8 | 38.0 | 8.7 | 9.6 |
| Climbs, probes and searches | 29.9 | 30.6 | 8.8 | 9.0 |
| Making, counting, confirming and saving proofs | | 4.5 | | 2.2 |
| Sealing | | 1.2 | | 0.3 |
| The solver's other code | 7.2 | 9.4 | 2.8 | 2.0 |
| Netty and gRPC | 6.6 | 9.4 | 4.1 | 4.8 |
| The collector and the rest | 14.5 | 20.5 | 7.4 | 7.3 |

- Proofs' own code is a sixth of the cold run's gap, and compiling two fifths. So faster proofs alone can't bring a fresh process within a tenth of 0.4.0. We didn't find out which code the added compiling is for.
- At night proofs take 6% of the CPU, which is two thirds of the gap.
- A night sends a fifth of the records, yet its work in the index is no less. Leaving out what they hand to other threads, searches fell from 2.4 s to 1.2, and climbs rose from 3.5 to 4.3.

One more run of each had no profiler and three nights. A pair is 0.4.0's figure, then the new one, and CPU is the nodes'.

| | Cold, CPU | Cold, seconds | Three nights' lists, CPU | Their seconds |
|---|---|---|---|---|
| `gauss`, 500,000 | 110; 132 | 32.7; 37.6 | 50.9; 55.6 | 14.0; 16.2 |
| `groups`, 3 million | 86; 94 | 25.4; 29.7 | 41.1; 42.1 | 9.5; 13.6 |

On `groups` the nights take 1.4 times as long for the same CPU, which suggests waiting. A night now counts and confirms its proofs in two exchanges with every bank, and sends claims after its verdicts. We didn't time those steps.
