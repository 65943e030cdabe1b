# The old host of a moved node took its seat back

**Found by** the core tester and the operations tester, both models.

**Showed as** a seat that went back to a host that was given up, while status said `ok`. No data was lost.

**Cause.** `Roster` kept the last heartbeat of each name, from whichever address. The two hosts have the same key, and nothing said which is the later one.

**Fix.** `aloof setup site` counts a node's moves in its config, heartbeats carry the count, and the catalog keeps the highest. A host with fewer is refused. Between equal counts, as after an edit by hand, a name keeps its address while that is heard.
That last rule alone was the first attempt. The old host still got in while the new one was down, or when a member that had just started heard it first. A list of former addresses would forbid moving back.

**Test.** `PartitionLayoutsTest.aHostThatAMachineHasLeftIsNotTakenInUntilItIsMovedBack` and `RosterTest.theOldHostOfANodeThatHasMovedDoesNotTakeItsPlace`.
Both fail if the moves are not compared.

**Cost.** A field in configs, heartbeats and the catalog. A move that is set up from an outdated copy of the site's folder may need `moves` raised by hand.
