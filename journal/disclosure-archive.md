# The disclosure log on disk

## The problem

The log was a hash map on every gateway's heap, and part of each Raft snapshot. The default cap allows 100,000 records a
night, or 365 million in ten years. Staff ask it three things: one id, one run, and the distinct total.

## Options

Batches go into volumes of about 1 MiB among the log's bulk files, with one line for each run on the heap. That answers
by run. The other two need an index. The first three here were only reasoned about.

| Index | Why not |
|---|---|
| Hash buckets among the bulk files | Those are read and written whole. A night's random ids touch every bucket, so each night rewrites the whole index while it applies an entry |
| None, with a scan in the background | Reads 3.6 GB a night after ten years, and an id's lookup is as slow |
| Sorted files of our own, merged in tiers | Needs merging, checksums and commits, which Lucene has |
| **Lucene, on each member's own disk** | Built. A document is a batch and its ids are terms |

The index is derived, so it is no part of the replicated state. Its commit holds the digest of the last batch that it
took, which tells an index that follows another log, as after a restore. Lucene checks no checksum as it reads, and a
flipped bit must not become "never left", so the whole index is verified at first use and daily.

Batches after the last volume are scanned on the heap. A bank that has never filled a volume never loads Lucene.

## Figures

`./aloof test -Dtest=DisclosureBenchmark -Dnights=256`: each night has 100,000 random 64-bit ids that never repeat, in five
batches. It is one run on a busy shared machine, by the clock, with warm file caches and without Raft's own writes.

| Night | Logging | Indexing, off the run's path | One id | One run | Heap at rest | Volumes | Index |
|---|---|---|---|---|---|---|---|
| 4 | 173 ms | 0.8 s | 27 ms | 18 ms | 18 MB | 3 MB | 2 MB |
| 64 | 181 ms | 2.0 s | 15 ms | 8 ms | 18 MB | 60 MB | 50 MB |
| 256 | 120 ms | 1.1 s | 8 ms | 7 ms | 18 MB | 243 MB | 204 MB |

The first night, in a cold JVM, took 745 ms to log. Asking whether a record is free takes 0.2 to 0.4 µs. Ten such years
were not run. In proportion they take 6.4 GB on each gateway, and making the index again takes over an hour.
