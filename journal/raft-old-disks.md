# A Raft member that can't trust its disk

## The problem

Raft assumes that a member remembers its votes and the entries it acknowledged. A member restored
from a backup has forgotten both, and nothing on its disk says so. With C lagging, A and B commit an
entry; B returns with an old disk while A is away; B and C elect a leader, and the entry is gone.

Ratis 3.3.0 guards only against a wholly empty log. Earlier trials with it had also shown that two
wiped members found a new group, and that a wiped member never catches up under an unchanged leader.

## Options

The first three were reasoned about and not built.

| Option | Why not |
|---|---|
| A new peer id at every start, swapped in by a configuration change | An old disk can't be detected, so every restart pays for it. The change needs a leader, so a restart of the whole group needs a second mechanism, and first boot a third |
| Withhold votes until a leader has caught the member up | The same second mechanism is needed. And holding back votes isn't enough: a member that forgot its term would acknowledge a deposed leader's entries |
| A bootstrap flag or marker for first boot | Whatever holds the marker can be restored or lost too |
| **A floor** | Chosen |

## The floor

After every start, a member takes no part until it has asked all the others for their term and last
entry. It then acts as if it had voted in the highest of those terms and held the best of those logs:
it follows no leader of an earlier term, votes only in later terms, and only for a log at least as
good. Its own bids are held to the same rule.

This covers whatever it promised. A candidate raises its term before it asks for a vote, and a leader
holds an entry before it sends it, so each promise has a witness among the others. Asking a majority
is not enough: in a group of three, the one member not asked may be the only witness.

First boot, a wiped member, an old disk and a restart of everything are now one case. There is no
bootstrap command and no configuration change. Ratis knows only seats 0 to 2, so a machine is replaced
by giving its seat to another ([takeover.md](takeover.md)).

The price: while one member is down, a second that restarts stays out, and the group waits with two
of three up. We see no safe way around that. The leader can't vouch for the restarted member, which
may have helped the absent one to depose it.

Two details came from thinking about liveness. The log floor is taken again until the member has
joined, because the best log may end in an uncommitted entry that later vanishes. And Ratis's own rule
against votes from empty logs would keep a survivor from being elected by two wiped members, so the
reply reports the floor as the voter's log.

## Damage

A flipped bit is reduced to an old disk: the files are checked before Ratis opens them, and the bad
part is set aside. Discarding the whole folder would be simpler, but a power cut can tear the last
entry on all three members at once, so the readable start of the last segment is kept.

That alone would let a group with damage everywhere roll back in silence. So each member also notes
the last entry it knows to be committed, and those notes count towards the floor: if no log reaches
it, nobody is elected. A check each minute rewrites damaged files from memory, so that damage doesn't
pile up between restarts.

A test found one fault in this. A lone member's second start overwrote the kept copy of its damaged
segment with the truncated one (262,144 bytes became 24). Copies are now named by their checksum.

## Do the tests notice?

We removed parts of the floor and ran the eight scenarios of `RejoinTest`.

| Removed | Scenarios that failed |
|---|---|
| Asking the others | 5 |
| The log floor | 3; in one, an acknowledged entry was lost |
| The term floor | **0** |

We had thought that one scenario covered the term floor. It doesn't: a cut-off leader steps down
within about two seconds, before the forgetful member is back. `GateTest` now sends a stale leader's
heartbeat and a second bid for the same term directly. `RandomFaultsTest` mixes all of the faults
under load, and checks every read against the acknowledgements.
