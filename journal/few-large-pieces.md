# A first load of few, large pieces

## The problem

A bank of 222 one-core machines could not be loaded with 25 million records each. Its catalog grew to 1.6 million pieces, and the kernel killed two of its three members.
A loader sorts rows into one buffer for each partition, 256 MiB in all, and sent the largest whenever that was full. With 876 partitions, that is a piece of 0.58 MB.
So a load made nine pieces for each partition, and after 108 loads each partition had the 1,000 that start compaction without any pacing, on all machines at once.

## Options

| Option | Pieces at 222 | Verdict |
|---|---|---|
| As it was | 1.8 million | |
| A buffer for a whole piece of each partition | 195,000 | Reasoned: 4.7 GB, on a machine of 4 GiB |
| Holders merge small pieces before the commit | 195,000, or fewer across loads | Reasoned: every row is written six times, and a resumed load no longer finds its pieces |
| Fewer partitions | 55,000 with one a machine, if pieces had no limit of 8 MiB | Reasoned: existing banks would need a reload, and a lost machine's share would go to one other |
| Rows go straight to a spool in blocks of 32 KiB | 195,000 | Reasoned: 150,000 scattered reads, and float64 input takes twice the room |
| **The largest buffer goes to a spool, and a piece is gathered when it is full or the load ends** | 195,000 | Built. The spool is read in runs of 0.6 MB |

The spool holds at most one piece of each partition, and reuses its room. A bank of up to 128 partitions never uses it, since its largest buffer has 2 MiB.

We first let a buffer of 2 MiB go as a piece even after others had been spooled. Between 129 and 256 partitions the buffers settle at just that size, so
a test at 200 partitions still got 490 to 690 pieces. A load that has spooled once now always does.

The spooled pieces leave in a random order. In the old one, by first holder from a random start, loaders go round the bank in a ring and would queue behind its slowest machine. That is reasoned, not measured.

## What it costs and gains

Routing and encoding 25 million rows of 40 features on one core of a busy host, without sending. The spool stayed in the page cache.

| Partitions | | Pieces | Their size, MB | CPU seconds |
|---|---|---|---|---|
| 876 | Before | 8,090 | 0.58 | 11.6, 15.1 |
| 876 | Spooled | 876 | 5.4 | 16.1, 17.2 |
| 259 | Before | 2,399 | 2.0 | 12.1 |
| 259 | Spooled | 777 | 6.1 | 14.8 |

So a loader pays 2 to 4 s and up to 4.4 GB of disk, and makes a ninth of the calls. It also sends nothing until it has read everything, which is no loss on one core but idles the nodes beside a single slow source.
[The members' gains](members-of-a-large-bank.md) are in another entry.

## Repeats

A load's digest depends on where its pieces end, which is why [larger pieces were once turned down](first-load.md#not-kept). The receipt now says whether the load spooled, and the repeat of one that didn't is cut the old way.
A load of 2 million rows that 0.6.0 had stored in a bank of 48 was known as a repeat after the upgrade.

## The loader's memory

We took a loader for 256 MiB and its start. It was 1.44 GB for 7 million rows, and 1.2 to 1.6 GB in the table's runs, with or without the spool: the serial collector grows the old generation to its limit before it collects there.
Nodes have had [`HeapTrimmer`](jvm-settings.md#memory) for that. Loaders now run it too, from 560 MiB on, which a day's load doesn't reach. The same load then took 0.80 GB, and 23.6 CPU seconds against 22.1.
