# Resuming a load, and what limits its speed

## Resuming

A load that dies at 70% is resumed by reading its files again under the same key. Blocks are decoded in
parallel but passed on in order, so the same pieces come out, and the bank is sent only those it lacks.
A checkpoint of file offsets (reasoned about, not built) would save the reading, but each partition has
a half-filled piece at any moment, gzip can't seek, and the rejects file and the statistics would need
checkpoints too. Reading is the cheaper part: a dry run of 6 million Parquet rows took 4.4 s, and
loading them 14.4 s.

The key stays in a file until the acknowledgement. That leaves a trap: the load commits, the client dies
before it hears so, someone deletes the records, and the same command runs again. With the leftover key
the bank would answer "done" and store nothing. So a leftover key that has committed is dropped, and the
rows are loaded afresh. Only a key that the caller gave means "at most once".

## Speed

6 million Parquet rows (1 GB) into three nodes on one 32-core machine, which was running other work.
Times are for the whole command, and are single runs.

| Setting | Seconds |
|---|---|
| Defaults, about 80% of the cores idle at the start | 10.8 |
| Nodes with a 400 MB young generation instead of 64 MB | 10.6 |
| That, and the loader on G1 with a 1.5 GB heap | 9.1 |
| Six nodes | 11.8 |
| Defaults, no idle cores | 26 to 28 |

I suspected the nodes' collector, which paused for 2.4 s of one load, but more room hardly helped. In
one sampled load, about 4 s passed before the first piece reached a disk, most of it starting the JVM
and connecting. The rest ran at about 900,000 rows a second, with three copies going to one disk that
writes 770 MB a second. In a profile, the loader's main thread spent 7.5 s waiting for uploads and 0.9 s
waiting for the Parquet reader. One of its four socket threads did 3.6 of the 5.7 CPU-seconds of
socket work. Giving each connection the next thread in turn was tried when the machine was too busy to
show a difference.
