# What the fixes of 0.6.0 cost a night

    ./aloof bench payments --records 2000000 --banks 5 --nodes 1 --uneven --seed 310947 --steps cold,night:3 --check

Release 0.5.0 (9b6bd42f) and fcae9df0 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores.
All seven lists of every run equalled the pooled ones. A night loads a day, expires one, and asks for the full list, the day's, and each bank's own.

| Seconds, in the order of the runs | 0.5.0 | fcae9df0 | Medians' ratio |
|---|---|---|---|
| An ordinary night (the third) | 6.83, 5.86, 6.54 | 7.07, 7.11, 6.93 | 1.08 |
| Its lists alone | 1.57, 1.36, 1.41 | 2.04, 1.94, 1.90 | 1.38 |
| The peak night | 7.17, 6.41, 6.96 | 7.90, 7.90, 7.23 | 1.14 |
| Its lists alone | 1.63, 1.56, 1.61 | 2.28, 2.18, 2.08 | 1.35 |

The nodes' CPU for the lists is the same: 10.9 to 11.4 s on the peak night before, and 10.2 to 11.1 s now.
The lists take longer because a group's questions now [take turns](bugs/caps-failed-question-withholds-the-other.md), so that a night lasts their sum and not the longer of them. The day's list goes first, and comes no later than before.
On many machines, where the cores are the limit, the turns should cost less. That was not measured.
