# The old host of a moved node takes its seat back

**Open.** No fix has been tried.

**Found by** the core tester and the operations tester, both models.

**Showed as** a seat that went back to a host that was given up, while status said `ok`. No data was lost.

**Cause.** `Roster` keeps the last heartbeat of each name, from whichever address.

**What may fix it.** A name keeps its address while that is heard.

**Test.** `RosterTest`, expected to fail.
