# The undo of a lost load took back another

**Found by** the simulation, as an undo of a position that its bank no longer had. It was not tried on real processes.

**Showed as** the loss of a load's rows, in a test. An undo had looked up its load when the bank's folders were put back, and another load of as many ids took the position.

**Cause** `Undo` read the load's receipt once, and then went by its position.

**Fix** It reads the receipt again with each state of the catalog that it builds on.

**Test** `UndoTest.theUndoOfALoadThatItsBankLosesMeanwhileTakesBackNoOther`, which failed before the fix.

**Cost** Two more calls for each undo.
