# Generated nights that drift

## The problem

The generated second night deleted every fiftieth record and added as many from the same distribution.
It flattered warm runs: on it they took under half the time of cold ones, and on slightly drifting data
three quarters. It had no third night, and no event times with which to try expiry or a time window.

## Choices

The alternatives here were reasoned about, not built.

- **A window over a bank's rows.** Row r has the time r × days / count, and night n holds the rows from
  ceil((n − 1) × count / days) on. A whole number of rows a day would have been simpler, but each bank's
  oldest day would then end at another moment, and one `expire --before` could not replace the deletions.
  That is also why the option is `--days` and not a percentage.
- **Row r + count takes the seat of row r.** If arrivals were only ordinary records, 30 nights would thin a
  niche of 70 to 49 members, and two deletions could turn a group of copies into 50 outliers. With seats,
  the plants, the niches' sizes and the tie stay the same on every night.
- **Drift is a function of the day**, with no state: a velocity for each group, and one group replaced
  each day. So night 30 of any slice can be made alone.
- **A group vanishes only as its days are dropped**, 100 nights after its last record by default. To remove
  one at once, a night would have to find its members among all of a bank's 300 million rows, or the first
  night would have to change, which timings against the earlier release forbid. `--days 10` shows
  groups vanishing within a short test.

The first nights' files of `cards`, `segments`, `duplicates` and `uniform` are byte for byte those of the
earlier release, and a test pins a sample of all nine older workloads.

## What generating costs

A `cards` record takes 51 normal draws, an exponential and 400 multiply-adds, and no bit of it may change.
These are 3 million records on one core, three alternated runs each, on a machine with a load of 65 on 32
cores, so only the CPU times mean much.

| Variant | Best span, ns a record | Process CPU with start-up, s |
|---|---|---|
| As it is | 353, 505, 376 | 2.5, 2.6, 1.9 |
| Two axes in each pass over the features | 336, 432, 340 | 2.3, 2.4, 1.7 |
| The JDK's ziggurat fast path inlined, from a table probed at start-up | 377, 399, 332 | 2.2, 2.2, 1.7 |

Both gave the same bits, and each saves about 0.3 s. Neither was kept: the second depends on the JDK's
internals, and the whole `ingest --generate` of those 3 million, on one core, took 16 s of CPU. In its
profile the generator had a third of the Java samples. Deleting 3 million ids, which draws nothing, took 8 s
of CPU. So the load path and the JVM's warm-up are the place to look, not the generator.

## Thirty nights, judged

    ./aloof bench cards --banks 2 --nodes 3 --records 2000000 --seed 77501 --steps cold,next:30 --out DIR

This ran once, on five cores. All 31 lists equal those of an independent program that scores the pooled files. The run's time falls while the
code is compiled, and then stays level.

**In `bench` the disk does not level off.** Its nights take a second each, so all 31 snapshots are within their 30 days and every load can still be undone: a night
adds 12 MB, which is its rows three times. So we repeated the nights with single commands, retiring all but five snapshots and calling `compact --end-undo` each night.
The digests were the same.

| Night | Run in `bench`, s | Its disk, MB | With retirement: pieces, MiB | The whole folder, MiB |
|---|---|---|---|---|
| 1 | 12.6, cold | 1,106 | 1,054 | 1,280 |
| 6 | 1.05 | 1,262 | 1,101 | 1,330 |
| 11 | 0.82 | 1,368 | 1,102 | 1,273 |
| 21 | 0.62 | 1,490 | 1,103 | 1,254 |
| 31 | 0.68 | 1,612 | 1,105 | 1,258 |

Pieces still grew by 0.15 MiB a night, which we did not trace.
