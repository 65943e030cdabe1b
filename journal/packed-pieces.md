# Packing pieces on their way

## The problem

On one-core machines, one loader took 30 s for 3 million `cards` records, and sixty took 176 to 375 s for 300 million. Links there carry 31 to 115 MB/s,
through tunnels that use the same core. A stored row has 184 bytes, and crosses a link three times.

| Work | Bytes | At 31 to 115 MB/s | CPU besides the tunnel |
|---|---|---|---|
| One loader, 3 million rows | 552 MB out | 5 to 18 s | 11 to 18 s, the more with 60 connections |
| One loader, 3 million deletions | 48 MB out | 0.4 to 1.5 s | 4 s, mostly a cold JVM |
| Each of sixty, 5 million rows | 2.76 GB in, and as much out | 24 to 89 s each way | About 50 s, loader and node |

The CPU is from `perf`, with four nodes and four loaders pinned in pairs to single cores and 4 million rows each. No item stood out: the
node's socket thread took 8 s, fresh pages for its file cache 7, compiling 5 and its warm-up 3, and the loader 12. So the slowest link set the time, and the only
large lever was the number of bytes.

## Options

| Option | Against it |
|---|---|
| A general compressor | Rows interleave their columns, and two thirds of the bytes are mantissas. Reasoned, not timed |
| Byte planes with small dictionaries | A histogram of 160 bytes a row, for about the same size. Not built |
| A mask of the bits that vary, with `Integer.compress` | It leaves exponents wide, and that instruction is slow on AMD's older processors. Not built |
| For each column of 256 rows, exponents from the smallest and unused bits cut off | Chosen. Shifts only, and no knowledge of the schema |
| Storing the packed form | Every read of one row would unpack 256, and the stored format would change |

Keys and times travel as differences, and the checks of single rows are made again by the receiver, which then verifies the whole piece as before. A relay passes on the
packed bytes. The intake counts unpacked bytes, or rows of zeros would get past it. Packing costs 0.19 µs a row, and unpacking 0.18.

## Measured

One node and one loader, each on its own core, in a network namespace whose loopback was limited to 31 MB/s. Three alternating turns:

| 3 million | Before, s | After, s | Before, MB | After, MB |
|---|---|---|---|---|
| Rows | 21.8 to 23.6 | 13.5 to 16.7 | 554 | 292 |
| Deletions | 4.9 to 5.1 | 2.5 to 4.2 | 48 | 2 |

The deleted ids are consecutive, which is the best case. "After" also has larger writes to the socket and no leak detector in Netty, which we did not time alone.

Without a limit on the link, packing about pays for itself. The four pairs above took 42 s against 50, in single runs, but that gap is within the noise of
the file cache: the socket thread fell from 7.5 to 5.2 s, and packing and unpacking added 3.

## Left

- A node warms up its index on the first load's pieces, which with its compiling is about a sixth of that load's CPU. Putting it off only moves it to the first run.
- A second and third copy pass through the file cache, though a run rarely reads them. Direct writes might save up to 5 s in 50, and depend on the file system.
- A member of the catalog in a bank of 60 spent 42 s of CPU in its first five minutes, against 15 on other nodes, mostly in Netty for small calls.
