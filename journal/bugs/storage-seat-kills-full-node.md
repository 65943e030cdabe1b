# A seat went to a full machine, which then ended

**Found by** the storage tester, a model.

**Showed as** a node that halted when a gateway was retired.

**Cause.** `Bank.canTakeOver` ignored free space. And a member's first opening of its Raft folder threw, where every later one is tried again.

**Fix.** A full machine is no successor. A first opening that fails is left to the keeper, and until then the member is like one with an empty folder.
`awaitSuccessor` stays: once the seat has moved, the retired machine is of no use to the group, whatever becomes of its successor.

**Test.** `RosterTest.aMachineWithAFullDiskGetsNoSeat`, `DamageTest.aMemberThatCannotOpenItsFolderAtFirstTriesAgain`.
Each fails without its half of the fix.

**Cost.** A member whose Raft folder can't be written runs on and logs that each second, where it exited.
