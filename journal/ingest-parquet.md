# Reading Parquet a page at a time

## The problem

The first reader was the Hardwood library. It was chosen for speed, and then showed four faults: it ran out of
a 1.5 GB heap on pyarrow's default files of 400 features, spun forever on some dictionary pages, needed
native codecs and so an executable temporary folder, and could not select a column with a dot in its name.
Changing one byte of a 455-byte file was enough to hang it. On one core, a dry run of 3 million rows of 40
float32s (561 MB, pyarrow's defaults) took 14 s.

## Options

| Option | Result |
|---|---|
| Keep it, with a larger heap and a watchdog | Reasoned about. It leaves the native codecs, and memory that the file's writer decides |
| parquet-java's record reader | An earlier trial took 4.5 s for 2 million rows, against 1.4 s |
| parquet-java's metadata and delta decoders, codecs in pure Java, and our own loop over pages | Chosen. About 1,500 lines |

A column needs one page and one dictionary at a time, but those can be 1 MB each for 1,024 columns. They lie
outside the heap, and past 512 MiB in a mapped temporary file. Unpacking pages again for each slice of rows
(reasoned about) would need no disk, but several times the work.

## How it was checked

- Apache's `parquet-testing` files, against pyarrow: 487 columns were equal. It refuses two files with wrong
  checksums that pyarrow reads, and the seven damaged ones that pyarrow refuses.
- One table of 3,000 rows, written in 51 ways by Spark 4.1, DuckDB, Polars, pandas, pyarrow, fastparquet and
  delta-rs. Each gave the same records or a refusal with the cause, but for one: fastparquet had itself written
  INT96 times in January 1970, which draws a warning.
- 27,000 copies with one to three bytes changed. None crashed it, and the slowest took 0.7 s.

## Speed

CPU seconds of the whole command on one core, three runs each. The machine had a load of about 60 on 32
cores, so all figures are high and only neighbors compare.

| Dry run | Before | Now |
|---|---|---|
| Two rows | 6.0, 5.7, 5.6 | 3.4, 3.4, 3.2 |
| The Parquet file | 17.9, 18.4, 14.7 | 6.9, 6.5, 6.7 |
| The same without the key store's flag | | 7.6, 8.2, 6.5 |
| The same with the compiler's usual thresholds | | 9.4, 8.6, 9.6 |
| A million CSV rows, 443 MB | 15.3, 15.0, 12.9 | 12.0, 10.4, 10.1 |

I expected the reader to be the whole gap, but half of what is left is start-up. The longest compilation was
PBKDF2: Netty passes the client's key through a PKCS #12 store in memory and stretches its empty password
10,000 times. A class-data archive and a smaller young generation made no difference that showed in this noise.

Raised compiler thresholds were first set for every loader. On four cores they made a real load worse: 22 to
36 CPU seconds, once 51, against 17 to 19 with the usual ones and 19 to 20 before. On one core they save about 2 s, so
only there are they used.

Filling rows column by column suits Parquet. For CSV it ate all that start-up had gained, so CSV is read in
row order, and decimals of up to 15 characters by one division. The first change alone was within the noise.
