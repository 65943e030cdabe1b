# After an old erasure, an analyst could not undo her own removal

**Found by** the tester of clients, a model.

**Showed as** "Not undone: a colleague has changed the verdict" and an empty note, with no colleague.

**Cause.** The bank refuses a verdict that names no revision on a record with an erased note. The page then named her own removal, but not for an undo.

**Fix.** An undo does so too, from the very history which showed that its note was not erased.

**Test.** `MishapsPageTest.anOlderErasureDoesNotStopTheUndoOfHerRemoval`, which fails without the fix.

**Cost.** None. A verdict that is typed while the record's history can't be read may [still take an old erasure for a new one](users-unread-history-makes-erasure-new.md).
