# A seat moves with its log

## The problem

A handover treated the leaving member as lost, and started its successor as that member with an empty disk
([takeover.md](takeover.md)). For a running member that is a failure of our own making, so one real failure beside it made two.
Testers showed both outcomes: [a lost load](bugs/disks-handover-drops-a-committed-load.md) and
[a bank that stays down](bugs/chase-leader-crash-after-retire-stops-bank.md).

## Options

Only the last was built. The others were reasoned about.

| Option | Loses nothing | Goes on without any one machine |
|---|---|---|
| Compare the logs before the handover | No. A load can commit between the check and the entry | No |
| Hold new commands until those who stay have all, and then append the entry | Yes | No. The successor still needs every member for its floor |
| The leaving member acknowledges nothing from that entry on | Yes | No. If a staying member dies before it has the entry, that never commits, and blocks all behind it |
| **The successor copies the leaving member's folder, and takes over its floor** | Yes | Yes |

The third was the design review's, and our first plan. We tried to give it a way to abort, and found none: whichever entry
switches the seat needs the member that may just have died.

## How it works

The leaving member reads its standing once it knows the new seating, closes its log, and offers the folder until its
successor votes. The successor copies it before it opens its own log. `SeatTransfer` has the proof.

The floor may be used only by a process that has promised nothing yet. Our first idea was to give it to whoever asks first.
That is unsafe: a successor can join without it, vote, be emptied, and then be the first to ask. So the handover's entry
names a random ticket that the successor's process drew beforehand. Any other life of the successor may still get the folder, which
is then an old disk like any other, and must hear from everyone.

| The one machine that fails | What happens |
|---|---|
| A staying member, killed or emptied | The successor is the old member after a pause |
| The leaving member | The successor starts empty, and gets its floor and log from those who stay |
| The successor | Those who stay are a majority, and the seat is handed on later |

If the leaving member falls silent, another has restarted, and none has applied the handover, the named successor waits for the leaving one, since that may
have the only copy. Starting it, even empty, ends the wait.

## What is left

- A member that restarts after it has left offers nothing. That is its failure, so losing a second disk in the same seconds is past the promise.
- A moved coordinator or gateway has no successor until the operator starts it. The group has one member fewer until then, so [a move waits until those who stay have the log](bugs/move-drops-a-committed-load.md).
- A lead said that a wiped follower's old acknowledgement still counts among five, since the leader keeps its match index. It does count, and
  that is safe: the leader had the entry when the follower took its floor, so the follower votes for no log without it. It is the same as a wipe just after the commit.

## Cost

The successor copies the whole folder, where the leader sent it a snapshot and its files. It waits for the old log to close.
A lost member whose address doesn't answer adds up to 3 s each to the handover and to the successor's start. A seat holder has two more fields, which the banks see for coordinators.
