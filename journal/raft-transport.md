# Ratis over our own connections

## The problem

The plan was Ratis's gRPC transport: a second port with its own TLS and an interceptor. Three needs
didn't fit. The [floor](raft-old-disks.md) has to stop a member's own bids for votes as well as
requests that arrive. A run's bytes must be counted at the sockets, and Ratis offers no hook on the
connections that it dials. And fault tests must route each pair of members through a relay.

Ratis lets a transport be plugged in, so its three requests now travel as ordinary calls. They share
the process's port, certificates, role checks, routes and byte counts. Elections, the log, commitment
and snapshot installation remain Ratis's. The stock transport was built only for the comparison below.

## What reading Ratis 3.3.0 turned up

| Finding | Evidence | What we do |
|---|---|---|
| A "linearizable" read skips the leadership check if the commit index was confirmed once before | With both followers' ports closed, a stock leader answered such a read in 0.5 ms | `catchUp` asks a second member for its term, every time |
| The leader resists going back before an entry that a follower once acknowledged | Read; it fits the wiped member that never caught up | Our own appender follows what the follower says |
| A wake-up is lost if the appender isn't waiting at that moment | Read | A semaphore |
| Each commit appends a second entry that records the commit index | Read | Turned off. An unsynced 20-byte file gives a restarted member the same knowledge |
| A received snapshot is not synced, and a repeated append can be answered before the first is flushed | Read | The gate syncs the one and fails the other |
| A pause of a minute closes the server for good | Earlier trial | Threshold raised. After 70 s, two paused leaders were voting again at the first look, a few seconds later |

## The 40 to 55 ms writes

Earlier trials had seen serial writes take 40 to 55 ms on four busy cores. We guessed at the lost
wake-up, the appender's 1 ms minimum wait and the second entry. None of them explains it. Three members
in one JVM, 200-byte commands, single runs on a shared 32-core machine:

| Setup | Median | p99 | Mean of the first 200 |
|---|---|---|---|
| Stock transport and client, no TLS | 3.9 ms | 14 ms | 7.1 ms |
| The same without the minimum wait | 3.7 ms | 11 ms | 6.4 ms |
| The same without the second entry | 4.0 ms | 15 ms | 9.6 ms |
| Stock, all on one core | 14.7 ms | 53 ms | 30 ms |
| The same without the second entry | 11.5 ms | 33 ms | 22 ms |
| Ours, with TLS | 2.7 ms | 14 ms | |
| Ours, all on one core | 11.9 ms | 51 ms | |

We could not reproduce 40 to 55 ms as a typical time. The nearest was a cold JVM short of CPU, so that
is the likely cause: a commit passes through several threads on each member, and each hand-over waits
for a core. Ours suffers about as much there, so the gain is in control, not speed. With 40 ms between
members, a commit on the leader took 50 ms and a read 43 ms: one round trip each.

## Timeouts

Heartbeats go every 300 ms, and an election starts after 1.2 to 1.8 s of silence. A heartbeat doesn't
queue behind a batch, so a large list on a slow link doesn't hold it up. To test for needless
elections, we pinned three coordinators and three gateways to a single core of a loaded machine and
ran `classic` on `gauss` for 45 s. Both groups stayed in their first term. Killing a bank's leader held
loads up for 1.7 and 2.6 s.

Waiting for a timeout would add seconds to every start of a group. The comparison of logs already
shows who holds the best one, so that member stands at once.
