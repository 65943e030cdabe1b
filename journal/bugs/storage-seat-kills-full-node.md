# A seat goes to a full machine, which then ends

**Open.** No fix has been tried.

**Found by** the storage tester, a model.

**Showed as** a node that halted when a gateway was retired.

**Cause.** `Bank.canTakeOver` ignores free space, and a member's first opening is not tried again.

**What may fix it.** Pass over full machines, and let the keeper do the first opening.

**Test.** `RosterTest`, expected to fail.
