# Two lost members of five keep their seats

**Open.**

**Found by** the tester of disks, a model, by reading.

**Shows as** a refusal to replace either of two lost members. The three others go on and lose nothing, but survive no further failure. Starting one of the two, even empty, doesn't suffice, since it [waits for the other](history-K17-one-down-one-restarts.md). Both must be started, or the site relocated.

**Cause.** A successor may have forgotten its seat's votes, so it hears from all members before it votes. A handover is therefore refused unless all who stay vote.

**A fix to try.** If a majority without the seat has committed the handover, none of them has voted in a later term, and none will vote for a log without that entry. The successor whose ticket the entry names could take the entry as its floor.
That changes what makes elections safe, and there was no time for its proof and its sweeps.

**Test.** `OneMachineTest.theSeatOfALostMemberIsHandedOverWhileAnotherOfFiveIsLost`, a known bug.
