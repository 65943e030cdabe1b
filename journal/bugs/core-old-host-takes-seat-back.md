# The old host of a moved node took its seat back

**Found by** the core tester and the operations tester, both models.

**Showed as** a seat that went back to a host that was given up, while status said `ok`. No data was lost.

**Cause.** `Roster` kept the last heartbeat of each name, from whichever address.

**Fix.** A name keeps its address while that is heard. The old host still gets in if the new one is down for 4 s, or if a member that has just started hears it first.

**Test.** `RosterTest.theOldHostOfANodeThatHasMovedDoesNotTakeItsPlace`, which failed before.

**Cost.** A node that moves is taken in up to 4 s after its old host has stopped.
