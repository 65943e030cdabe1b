# A resent verdict undid a removal and its erasure

**Found by** the guards tester, a model. The pages' testers, also models, met it through undo.

**Showed as** A repeated PUT brought back a verdict that a colleague had removed, with the erased note.

**Cause** `Verdicts` compared `replaces` only with a standing verdict, and after a removal there is none.

**Fix** A removal stands in a change's way as a verdict does, and an erasure after a removal is a revision too. `replaces=0` must still pass after a removal, since lists show no revision for it. It is refused only if a colleague removed and the history has the same verdict by the same author. A late repeat with `replaces=0` after the author's own removal can't be told from a new decision, and passes unless it would bring back an erased note. Old entries lack `heeds_removals`, and replay as before.

**Test** `StaffApiTest.aResentVerdictDoesNotUndoARemoval`, which failed before the fix.

**Cost** Verdicts need feature level 4. Giving the same verdict again after a colleague removed it takes the removal's revision.
