# Request bodies must not be able to stop a node

## The problem

The HTTPS server lives in a node that is also a Raft member, and a node exits when its heap is full. Anything
that a request can make it allocate is a way to lose a member.

## Limits

Helidon has one payload limit for the whole listener. Uploads need 1 GiB and JSON needs 16 KiB, and a stranger
must get 401 before any other answer, so the limits are checked per route instead. The first version counted
bytes as it read them, which looked like enough for chunked bodies too.

Sending unusual requests to a local cluster showed otherwise:

| Request | First version | Now |
|---|---|---|
| A chunk that claims 2 GiB and sends 3 bytes | The server waited | 411, and the connection is closed |
| One real chunk of 896 MiB to `/v1/login`, with a 512 MiB heap | The node died of `OutOfMemoryError` after 483 MiB | The body is never read |
| A refused request that declares 100 GB | Answered, but the connection stayed open | Answered, closed after 0.5 s |
| An upload cut short | Nothing stored, but a stack trace in the log | Nothing stored; refused as bad input |

The first guess was that Helidon allocates a chunk's claimed size up front. The first row disproved that: it
collects the chunk as it arrives, but hands over nothing until the chunk is whole, so our counter never runs.
There is no setting for the size of a chunk, so chunked bodies are refused. The cost is that a client which
streams must state a length, as curl and browsers do for files.

A refused body of up to 64 MiB is read and thrown away before closing, because a client that is still sending
can lose the answer to a reset.

## Uploads

The Parquet reader needs about 512 MiB of heap and the loader up to 450 MB, and a damaged file can ask for more.
Reading in the node was rejected without building it. An upload is saved to disk and loaded by a child JVM with
1 GiB, using the same code as `aloof ingest`. On a busy machine a one-row upload took 3.1 s, nearly all of it that
process starting, and 150,000 rows of Parquet took 6.8 s. Small, frequent loads belong to the command or the Java
client.
