# Finding the leader, and counting what crosses

## The problem

Banks only dial out, either end of a link can fail over, and a failover may add at most 10 s to a run.
A stalled process closes nothing, so it takes five seconds of silence to notice one.

## Dialing

**Follow redirects** (reasoned about, not built). A gateway that tries one coordinator at a time can
spend another five seconds on the stalled one, and during an election it repeats TLS handshakes.

**Dial all three, and let followers hold the hello** (built). Only the leader answers. A follower
keeps the hello for 20 s and answers the moment it is elected. In the gateways' logs a bank was
linked again 2.1 to 2.3 s after its leader was killed, and 20 to 30 ms after the silence of a stalled
one ran out.

A hello carries the gateway's Raft term in its own bank. A later term replaces the bank's link at
once, without waiting for silence, and an earlier one is turned away. With a gateway stalled
mid-run, its successor was welcomed 2.2 s later.

## Measured

3 banks of 3 nodes, 90,000 `cards` records, top 1,000, on one machine with a load average of 26 to 74
on 32 cores. The signal was sent as the first candidates crossed. All 15 lists had one digest.

| Fault | Seconds, three runs | Cross-site MB |
|---|---|---|
| None | 1.8, 2.0, 2.1 | 3.59 |
| Leading coordinator killed | 4.2, 4.9, 4.5 | 3.80 to 3.92 |
| Leading coordinator stalled | 6.2, 7.4, 7.0 | 3.81 |
| Active gateway killed | 4.3, 6.4, 5.8 | 3.64 to 3.79 |
| Active gateway stalled | 9.5, 15.6, 11.4 | 3.79 to 3.80 |

The last row looked like a slow link. The traffic record of the 11.4 s run showed otherwise: 3.7 s
had passed before the fault, in a first survey just after a node's restart, the link took 2.2 s, and
4.4 s went on two slow answers from the new gateway, whose bank had also lost a third of its search
machines. The 15.6 s run was not taken apart.

## A wrong guess: call numbers

Calls on a link were numbered from 1, on the reasoning that TLS never replays a message. The
simulation delivers old replies on new links anyway, and with a stand-in
solver 14 of 200 seeds committed a wrong list: an old reply answered another run's call of the same
number. Numbers now start at random on each link.

## Counting bytes through a failover

The leader counts each bank's sockets and saves the totals with each round. Alone, that loses the
bytes of the very round that a failover repeats. Saving on a timer (not built) would only shrink the
gap, and add ledger writes to a run that waits for hours. So each gateway counts the same sockets and
sends its totals with every answer and hello, and the larger count wins. The table shows the repeated
round in the totals. Bytes are lost only if both ends fail in one round, or from the ledger's own
replication since the last saved round.

Runs that overlap each count everything on the link. Splitting it by message size would be an
estimate, and the count is promised to come from the sockets.
