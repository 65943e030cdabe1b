# An emptied bank kept its old founding, so an old folder could stop it

**Found by** the restores tester, a model.

**Showed as** a restored bank of four that was `DOWN` for good, with no wrong list. Its three gateways were emptied and started, and only
then the fourth machine. After the restore and the takeover, the first gateway came up at its address with its old folder.

**Cause.** The emptied gateways heard the old founding from the fourth machine, noted it as their logs', and so never committed one. The old log then looked like theirs. Coordinators that were emptied one after the other did the same.

**Fix.** A log's founding is the one that it has applied, never one that its process has heard of. So an emptied group always commits its own, and that replaces what its members had heard.

Two more things had to follow, or the leader, which applies it first, would be alone with it:

- Members refuse each other by their logs' foundings, no longer by the seating's. Otherwise the others would never hear of the commit.
- A member whose log has none doesn't count towards a founding's majority. Otherwise the other two would make the leader set its log aside.

Ignoring a founding that a plain node tells of would not have done: emptied coordinators hear it from a real member, just before that is emptied too.

**Test.** `FoundingTest`, and `RefoundingTest` on real logs.

**Cost.** A field each in Raft calls, standings and gossip.
