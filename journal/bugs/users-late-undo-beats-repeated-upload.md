# An undo that was given up took back a load that a repeat had acknowledged since

**Found by** the tester of clients, a model.

**Showed as** rows that went after status 200, once a gateway that held the undo was no longer cut off.

**Cause.** A repeat got the first receipt and left no trace, so the undo saw no rival.

**Fix.** For each load with its chain of undos, the catalog keeps the revision of the last repeat, and an undo over HTTP commits only if that is not after its arrival.
The first fix left four cases out:

| Case | Now |
|---|---|
| A repeated undo was answered from a read | It begins its key again, as a load does, and then reads |
| The late undo named another link of the chain than the repeat | The revision is kept for the chain |
| The load was 0.3.0's. Its repeats were not noted, since only some members replay the old ones | A flag in the log entry says whether to note it |
| The first attempt committed while its repeat was under way | The open ticket carries the repeat's revision to the commit |

**Test.** In `RivalsTest`, `norOneThatARepeatHasAcknowledgedSince` and the three after it fail without the fix.

**Cost.** An undo that overlaps a repeat in its chain ends with 503. A repeated undo writes a log entry. The saved catalog has two new fields.
In a half-upgraded bank, a load is refused at its beginning, and no longer at its commit.
