# Replacing a Raft member

## The problem

A bank's catalog members and gateways were its first three machines for good. With one of them lost, restarting
another took the bank down, since a restarted member must hear from all the others
([raft-old-disks.md](raft-old-disks.md)). Moving a coordinator took 16 edited files and 11 restarts.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Ratis's `setConfiguration`, which was the plan | It goes through a joint configuration in which the lost member still counts. The newcomer can't tell its first start from one with a wiped disk, so its floor must hear from every member, the dead one included. Leaving that one out is safe only once the survivors have shut it out, and that step is already all of the option below. An old disk would also bring back an old configuration inside Ratis, from log entries and from a file without a checksum |
| Five members, or spare learners | More copies of every write on one-core machines, and the fourth loss is as final as the second was |
| **Hand over the seat** | Chosen |

## Seats

Ratis knows seats 0 to 2, as before. A log entry gives a seat to another process, and raises the seating's version. A
call between members counts only if both ends knew the same seating from its start to its end.

The successor starts as that member with an empty disk, so it takes no part until both others have answered it. They
answer only under the new seating, and from then on neither serves the old holder nor believes its replies. Whatever
the old holder promised is therefore in their answers, and the floor's proof holds unchanged. Checking only at the start
of a call would not do: a vote granted just after the successor's question would have no witness.

A seat moves only while both other members vote, so there is one change at a time. A holder is named with the version
that seated it, so a process that regains a seat takes a new floor.

A committed seating stays true, so it spreads by gossip, and the highest version wins. The price of the equality rule
is that the leader, which applies the entry first, can't tell its followers through Raft. It pushes the seating to them
instead. The first `HandoverTest` left that out, and two of its five cases hung.

## What still stops a group

One member is down, and a second restarts before the first is replaced. Nothing can be committed then, a handover
included. The window is now five minutes for a bank with a spare node, where it was open for good.

## A gateway's parts

Every node has a gateway's key and its own HTTPS certificate. A key that is fetched at the takeover would need the
authority online. The cost is that any node's stolen key can speak for the bank until it is revoked.

The parts start and stop inside the running process (`HeldSeat`), because a local cluster has no supervisor that would
restart it, and the node may be searching. The web server was first stopped by an interrupt. In the first run of
`TakeoverTest`, a wiped first member that lost its seat just after its start kept its port open. We took the cause to be
an interrupt lost during the server's start, and it now waits for a flag.

## Coordinators

A coordinator keeps its name and key, and its seat goes to a new address. The old process is shut out like any old
holder, because the address is part of the seating.

Banks keep the moved addresses in their own log, not in a file, so that a node that takes over has them. At first only
the leader was to send them. Writing the manual showed the hole: a bank that was away would dial two followers for ever
while the moved one led. Now every coordinator answers a hello with the seating. A bank takes a follower's only if it is
newer, and the leader's always, since a restored ledger counts its versions anew.

## Tests

`HandoverTest` runs real Ratis servers: all three members replaced, a replaced leader that never heard of it, and an old
disk beside the replaced member. `TakeoverTest` does it on real processes while loads and runs go on. The simulation
does not cover a handover, since it stands in for Ratis. How long a handover pauses a bank was not measured.

Reading the code again found one deadlock that no test had: the leader tried the seats in order and stopped at the first
failure, so a retired member that waited for a lost one kept that one from being replaced.
