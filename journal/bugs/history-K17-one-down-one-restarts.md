# With one member down, another's restart stops the group

**Open.** No fix is both safe and free.

**Found by** the history tester, a model.

**Showed as** a bank that is `DOWN` until the lost machine is started.

**Cause.** A restarted member can't tell its own disk from an old copy of it, so it must hear from every member before it votes
([raft-old-disks.md](../raft-old-disks.md)).

**Why it stays.** Let X be silent, Y restart and Z stay up. Two histories leave Y's folder and Z's memory exactly alike:

1. X died, and then Y did.
2. Z was cut off. X and Y went on and acknowledged a load. Then X was cut off, and Y came back with an old copy of its disk.

A rule that lets Y and Z commit in the first does so in the second, and loses the load although X's disk is sound.
`RejoinTest.aForgetfulMemberCannotElectALaggingOne` plays the second. Counters, checksums or a mark of a clean stop in Y's folder
are copied with it, so they can't tell the two apart.

The only way to exclude the second history is to forbid it beforehand: once X is silent, Y promises Z to commit nothing with X
until Z agrees. That is safe, and would pass the script, in which a load lies between the two kills. But it only moves the outage.
If X was merely cut off or paused and Z is then lost, X and Y are two sound members that never restarted, and can't go on, as they
do today. And it does nothing when X and Y fail close together. Making the promise only when X's port refuses connections would cost
nothing, but then helps only while X's machine is up, where starting the process is the remedy anyway. We didn't build either, since
each adds a second way to get a floor to the one rule that guards against lost commits.

A gateway's seat moves after five minutes, so a bank with a spare machine is exposed only that long.

**Test.** `OneMachineTest`, expected to fail.
