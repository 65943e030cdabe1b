# This release against 0.6.0, on one machine

The waves had six goals for a night's lists in 20 banks. **The four on cost are missed, by far.** Those on waves and records are met on the nights.

| Medians, as a share of 0.6.0's | Goal | Night 2 | Night 3 | |
|---|---|---|---|---|
| Seconds | 0.33 | 0.70 | 0.72 | **Missed** |
| Nodes' CPU | 0.40 | 0.77 | 0.93 | **Missed** |
| Coordinators' CPU | 0.25 | 0.39 | 0.42 | **Missed** |
| Bytes between sites | 0.50 | 0.84 | 0.80 | **Missed** |
| The day's waves, as a count | 5 | 4 | 2 | Met |
| Records that left | 1.15 | 1.01 | 1.12 | Met |

**The first, cold list sends 1.16 times the records, just over that limit.** It takes 1.11 times the seconds, and sends 1.25 times the bytes. On the two other seeds below, earlier builds sent 1.01 and 1.11 times the records.

## Method

Each comparison had a fresh virtual machine with 32 vCPUs of an AMD EPYC and 128 GiB, and a seed drawn at random. The builds took turns, three times each, 0.6.0 (`e47247a2`) first. In each checkout:

    TMPDIR=/dev/shm python3 NEW/journal/against-0.6.0.py payments --records 16000000 --banks 20 \
        --uneven --nodes 1 --seed SEED --steps warm,day,night:2 --rest 5s

[The script](against-0.6.0.py) runs that build's `aloof bench`, and samples the three coordinators' CPU every 20 ms. A night's lists are the full one, the day's and each bank's own, without the load. CPU is in seconds.

Within a comparison, each list had one digest in all finished runs, the banks' own lists included. None was checked by pooling. A cell has the runs in their order.

## `b8064d04`, seed 858213

The host had other tenants. The new build's second run waited 1,041 CPU seconds for it, 0.6.0's third 640, and no other more than 66.

| Step | Build | Seconds | Nodes' CPU | Coordinators' CPU | MB | Records | Waves (at night, the day's) |
|---|---|---|---|---|---|---|---|
| The first full list | 0.6.0 | 13.19, 11.66, 12.69 | 242, 219, 230 | 25.6, 23.8, 24.5 | 35.7, 40.1, 37.8 | 5,433; 6,137; 5,853 | 16, 18, 16 |
| | New | 13.62, 16.29, 14.05 | 186, 199, 188 | 14.4, 15.1, 14.1 | 47.2, 47.5, 46.2 | 6,762; 6,829; 6,601 | 7, 7, 7 |
| The first day's list | 0.6.0 | 6.15, 5.62, 7.56 | 125, 117, 148 | 13.4, 11.5, 14.4 | 31.8, 32.2, 33.1 | 5,989; 5,984; 6,014 | 6, 5, 5 |
| | New | 3.50, 4.70, 3.40 | 67, 72, 66 | 3.7, 4.3, 4.0 | 20.3, 20.1, 20.1 | 6,141; 6,171; 6,122 | 3, 3, 3 |
| Night 2 | 0.6.0 | 7.82, 7.42, 8.66 | 158, 153, 171 | 20.8, 18.5, 20.4 | 56.4, 56.5, 56.1 | 11,005; 11,003; 11,172 | 5, 5, 4 |
| | New | 5.42, 7.12, 5.44 | 121, 133, 119 | 8.0, 8.5, 7.5 | 47.3, 47.4, 47.8 | 11,151; 11,191; 11,117 | 4, 4, 4 |
| Night 3 | 0.6.0 | 6.24, 5.88, 7.36 | 125, 118, 139 | 16.4, 16.4, 18.1 | 56.7, 57.0, 57.0 | 11,351; 11,352; 11,350 | 5, 4, 4 |
| | New | 4.23, 6.27, 4.51 | 109, 129, 116 | 6.4, 7.6, 6.9 | 45.7, 45.8, 45.5 | 12,710; 12,626; 12,750 | 2, 2, 2 |

Only the coordinators' share has fallen since the build below, probably by [the packed check of the proofs](checking-proofs.md). The nodes' has risen: on night 3 their own cells and nodes took 17 CPU seconds against 0.6.0's 10, probably for [the tighter probes](tighter-probes.md). The seeds differ, so neither is isolated.

## `8625c4dd`, an earlier build, seed 464524

The host had other tenants. 0.6.0's first run waited 478 CPU seconds for it, the new build's first 94, and no other more than 27.

| Step | Build | Seconds | Nodes' CPU | Coordinators' CPU | MB | Records | Waves (at night, the day's) |
|---|---|---|---|---|---|---|---|
| The first full list | 0.6.0 | 17.75, 10.55, 10.52 | 256, 194, 199 | 27.0, 20.9, 19.5 | 32.7, 34.2, 30.6 | 5,130; 5,233; 4,767 | 12, 13, 11 |
| | New | 10.04, 11.37, 12.30 | 135, 147, 162 | 10.2, 12.5, 14.0 | 38.0, 39.7, 39.8 | 5,304; 5,145; 5,168 | 6, 7, 7 |
| The first day's list | 0.6.0 | 10.63, 6.68, 5.85 | 174, 140, 127 | 16.5, 12.8, 12.5 | 32.6, 32.9, 31.8 | 5,963; 5,990; 5,964 | 6, 7, 6 |
| | New | 3.62, 3.54, 3.97 | 65, 66, 70 | 5.1, 6.3, 6.1 | 22.2, 21.9, 22.2 | 6,148; 6,165; 6,185 | 3, 3, 3 |
| Night 2 | 0.6.0 | 10.84, 7.30, 7.63 | 185, 152, 159 | 20.4, 18.0, 17.8 | 55.8, 55.2, 55.2 | 11,145; 11,158; 11,210 | 5, 4, 4 |
| | New | 5.20, 4.97, 5.91 | 104, 99, 119 | 12.0, 13.1, 13.8 | 48.4, 46.3, 47.8 | 11,271; 11,211; 11,207 | 3, 3, 4 |
| Night 3 | 0.6.0 | 5.82, 6.53, 7.15 | 115, 128, 140 | 12.9, 16.8, 17.3 | 56.0, 56.1, 56.3 | 11,437; 11,386; 11,420 | 4, 5, 5 |
| | New | 4.98, 4.31, 4.49 | 121, 105, 109 | 11.6, 12.3, 11.3 | 44.9, 44.9, 44.7 | 12,649; 12,673; 12,621 | 2, 2, 2 |

On night 3 the ranges of the nodes' CPU overlap. With its load and the commands' starts, that night took 15.5, 14.8 and 16.1 s, and now 13.1, 11.8 and 11.7.
The background after it rose from 6.8, 6.8 and 7.5 CPU seconds to 7.7, 13.2 and 10.8.

### Where night 3 goes

| Medians | 0.6.0 | New |
|---|---|---|
| The day's list, in seconds | 5.28 | 4.49 |
| Of those, indexes | 0.12 | 0.65 |
| Of those, bounds and scores | 5.02 | 3.69 |
| The full list, in seconds | 6.53 | 3.43 |
| Nodes' CPU: exact searches | 42.4 | 37.3 |
| Probes | 12.2 | 9.9 |
| Own cell, near cells and own node | 9.4 | 11.7 |
| The rest, nearly all in no rung | 63.8 | 50.5 |

Most of the gain in seconds is that the full list no longer waits for the day's. Exact searches and probes alone are 37% of 0.6.0's CPU, so the goal of 40% needs those to be cheaper too. The rest was not profiled.

## `601f6f35`, an earlier build, seed 429684

0.6.0's first run waited 2,957 CPU seconds for the host, and our limit of 420 s ended it without figures. So it has two runs. The new build's first waited 494.

| Step | Build | Seconds | Nodes' CPU | Coordinators' CPU | MB | Records | Waves (at night, the day's) |
|---|---|---|---|---|---|---|---|
| The first full list | 0.6.0 | 12.52, 13.28 | 231, 242 | 23.6, 25.3 | 31.3, 38.4 | 4,776; 5,974 | 16, 17 |
| | New | 11.64, 12.06, 11.74 | 154, 166, 160 | 12.6, 13.4, 12.5 | 44.8, 46.1, 42.9 | 5,947; 5,919; 6,546 | 7, 7, 6 |
| The first day's list | 0.6.0 | 5.40, 6.57 | 114, 137 | 12.0, 12.8 | 31.3, 33.3 | 6,048; 6,012 | 5, 6 |
| | New | 3.73, 3.52, 3.57 | 65, 61, 68 | 5.7, 6.0, 5.6 | 23.2, 22.4, 22.6 | 6,250; 6,309; 6,254 | 3, 3, 3 |
| Night 2 | 0.6.0 | 7.50, 7.84 | 161, 158 | 19.3, 21.8 | 56.8, 56.0 | 11,394; 11,138 | 5, 5 |
| | New | 5.58, 5.33, 5.30 | 115, 107, 109 | 13.4, 14.4, 14.0 | 49.4, 48.1, 48.9 | 11,769; 11,379; 11,579 | 3, 3, 3 |
| Night 3 | 0.6.0 | 7.41, 6.80 | 141, 133 | 18.4, 16.7 | 56.6, 57.0 | 11,398; 11,292 | 5, 4 |
| | New | 5.18, 4.47, 4.80 | 119, 109, 118 | 14.7, 12.8, 13.8 | 44.2, 44.0, 44.3 | 12,320; 12,301; 12,309 | 2, 2, 2 |

Here the cold list's records are 1.11 times 0.6.0's by medians, but **1.37 from its best run to the new build's worst.**

## Not measured

The peak, a falling cut-off, other workloads, banks of several nodes, and any delay between sites. [The trial on many machines](the-full-target.md) has all but the other workloads, without 0.6.0 beside it.
