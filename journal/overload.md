# An overloaded member sheds work

## The problem

The leader of a bank of 222 had 787 threads, lost its quorum, and was killed for lack of memory. Every call got a thread at once, and ran on
after its caller had given up and asked again. Raft's heartbeats shared one socket thread with all of them.

To see that alone, a server got one core and a method that computes for 60 ms and answers with 2 MiB. From other cores, 221 callers kept
two such calls open each, with a timeout of 20 s, for 50 s. One more sent a heartbeat every 300 ms. The core could have answered 830. One run each:

| | Answered | Failed | Heartbeats lost | The others' median and worst, ms | Most threads |
|---|---|---|---|---|---|
| 0.6.0 | 66 | 60,576 | 104 of 150 | 4,563 and 8,979 | 117 |
| Lanes, with 16 at once | 544 | 454 | 0 of 160 | 28 and 178 | 28 |

We had expected hundreds of threads in 0.6.0. Probably its socket thread was starved before it could start them, and its peers took it for dead.
The new failures are the timeouts of a queue that is 26 s long. We did not time the changes one by one.

## What we built

- **A lane for each method** limits its handlers and its bytes. Calls wait there without a thread, and a cancelled one leaves.
- **A request of over 256 KiB waits at its caller** until the lane has room. That costs one round trip within a site.
- **Raft has its own connection and socket thread.** [We had thought](busy-members.md) that this needs another port. But a socket can
  move to another thread after its hello.
- **A link stops reading** when its receiver is 8 MiB behind, and ends when the sender holds 512 MiB for it.

## Deadlocks

Handlers wait for other calls: a piece is relayed, and a step goes down a tree. A limit turns such a wait into a circle. These options were reasoned about, not run:

| Option | Against it |
|---|---|
| One bounded pool | Relayed pieces fill it on two machines, and each waits for the other. A ping waits behind searches |
| A lane for each depth of nesting, passed along by the thread | The depth is lost at every shared queue, and it misses a piece that waits for room which another has leased |
| Refuse at the limit, and never queue | A burst of 222 is normal, and callers take a refusal for a failed machine |
| A handler gives up its place while it blocks | That bounds no threads |
| Virtual threads | One that computes holds up all others on one core |
| Lower priorities for handlers | They would also lose to other processes, and can't be raised again without privileges |

So a method sorts its own calls into lanes that form no circle: pieces by whether they are relayed and whether they have a lease. A method that
promises nothing gets 256 handlers, and if that lane is full and admits nothing for 10 s, it sheds all that wait. A circle then costs time, and ends.

## Handshakes

221 peers connected at once to a cold server whose core also ran five busy threads. In 0.6.0, 93 and 173 of their first calls failed. Now none did in
two runs, which took 6.1 and 3.5 s. With both ends in one JVM we could not make 0.6.0 fail, since the callers' clocks stalled too.

Certificates are checked on a thread of their own. A server's first answer is still made on the socket's thread, or it would wait behind
those checks. A peer that has given that sign of life gets 20 s for the rest, and one that has not still 5 s.

## Dead peers

0.6.0 dialed each dead address four times a second for good. Now the pause doubles up to 2 s, and the peer is forgotten 30 s after the last call:
19 tries in all. A call still gets a try of its own, at most four times a second, so a peer that is back is reached at once.

## `Failed to initialize log_1582-1591`

The lead was right. Ratis reads a closed log file outside its lock, and a snapshot's purge may delete it in between. `RatisFaultsTest` holds a
leader's read at that point, and gets the same message. Nothing is lost, but the exception ended that follower's appender, and its successor
began without knowing the follower. The appender now takes the entry for purged, and sends the snapshot. Ratis still logs the line.
Holding the log's lock over the read would make every append wait for a disk.
