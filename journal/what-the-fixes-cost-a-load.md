# What the fixes of 0.6.0 cost a large load

    aloof generate payments --records 20000000 --banks 1 --seed 840613 --times --out data
    aloof local up c --banks 1 --nodes 3
    aloof ingest --cluster c --bank bank-01 --time-column time data/bank-01.parquet

Release 0.5.0 (9b6bd42f) and d30ff333 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Each load but the replay went into a new bank.
The CSV file has two features, a skewed attribute, and text ids of `TX-` and 16 digits, so that each is tested for a card number. Every receipt had the expected counts. The stored values were not read back.

| Whole command, in seconds and in the order of the runs | 0.5.0 | d30ff333 | Medians' ratio |
|---|---|---|---|
| 20 million rows of Parquet | 29.4, 23.4, 17.6 | 27.2, 17.0, 23.2 | 0.99 |
| The same with `--version-column time` | 42.4, 42.0, 45.4 | 47.8, 43.8, 53.8 | 1.13 |
| Its replay, which passes every row over | 33.7, 30.0, 39.9 | 41.1, 39.9, 48.2 | 1.22 |
| 10 million rows of CSV | 7.0, 7.2, 9.0 | 9.0, 9.1, 10.7 | 1.27 |

A plain load shows no cost within its wide range. The other three were slower in every pair, and their medians lie above 0.5.0's range. The last run of each version waited for its host's CPUs, 19 s and 115 s in all.

Nothing was profiled. By reading, a replay now searches its stamps again for its [grounds](bugs/sources-undo-removes-later-loads-rows.md), and every id is tested for a card number in place of a sample.

## After the last fix

The same on 1a084ca2, with 10 million rows and seed 771203, three times each and alternately. Every receipt had the expected counts.

| Whole command, in seconds | 0.5.0 | 1a084ca2 | Medians' ratio |
|---|---|---|---|
| Parquet | 9.5, 9.3, 14.3 | 10.0, 10.4, 9.7 | 1.05 |
| With `--version-column time` | 20.5, 21.7, 22.9 | 24.4, 24.1, 23.0 | 1.11 |
| Its replay | 16.0, 17.7, 17.9 | 25.2, 21.8, 20.5 | 1.23 |
