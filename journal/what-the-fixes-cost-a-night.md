# What the fixes of 0.6.0 cost a night

    ./aloof bench payments --records 2000000 --banks 5 --nodes 1 --uneven --seed 662091 --steps cold,night:3 --check

Release 0.5.0 (9b6bd42f) and 1a084ca2 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores.
All seven lists of every run equalled the pooled ones. A night loads a day, expires one, and asks for the full list, the day's, and each bank's own.

| Seconds, in the order of the runs | 0.5.0 | 1a084ca2 | Medians' ratio |
|---|---|---|---|
| An ordinary night (the third) | 6.31, 6.86, 6.79 | 7.42, 6.93, 7.06 | 1.04 |
| Its lists alone | 1.53, 1.55, 1.59 | 2.24, 1.87, 1.93 | 1.25 |
| The peak night | 6.54, 6.58, 6.83 | 8.08, 7.69, 7.29 | 1.17 |
| Its lists alone | 1.53, 1.61, 1.64 | 2.27, 2.13, 2.06 | 1.32 |

With seed 310947, fcae9df0 had ratios of 1.08, 1.38, 1.14 and 1.35. The first run of 1a084ca2 waited 27 s in all for its host's CPUs, and the others 2 to 8 s.

The nodes' CPU for the lists is the same: 11.3 to 11.9 s on the peak night before, and 10.7 to 11.8 s now.
The lists take longer because a group's questions now [take turns](bugs/caps-failed-question-withholds-the-other.md), so that a night lasts their sum and not the longer of them. The day's list goes first, and comes no later than before.
On many machines, where the cores are the limit, the turns should cost less. That was not measured.
