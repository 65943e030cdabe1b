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
The bytes now include the commit and the banks' copies of the list. Why a night lets out more new records was not looked into.

The benchmark's loader doesn't wait for the ledger's confirmation, as the commands do, so that cost is not in these times.
Runs near a cap, which now go in rounds, were not timed either.
