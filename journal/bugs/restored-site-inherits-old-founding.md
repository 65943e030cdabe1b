# An emptied bank keeps its old founding, so an old folder can stop it

**Open.** No fix has been tried.

**Found by** the restores tester, a model.

**Showed as** a restored bank of four that was `DOWN` for good, with no wrong list. Its three gateways were emptied and started, and only
then the fourth machine. After the restore and the takeover, the first gateway came up at its address with its old folder.

**Cause.** `Seats.learn` takes any peer's founding while its own is 0, and `HeldSeat.foundOnce` then founds nothing. So the old Raft log
is not set aside. By reading, coordinators that are emptied one after the other do the same.

**What may fix it.** A restore always commits a new founding, and a member's own log overrules what it has heard.

**Test.** `FoundingTest`, expected to fail.
