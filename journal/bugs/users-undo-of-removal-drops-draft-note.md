# The undo of an unconfirmed removal dropped the draft note

**Found by** the tester of clients, a model.

**Showed as** the saved note in place of a longer draft, after Remove and `U` with the gateway down.

**Cause.** That of [the second undo](files-second-undo-drops-draft-note.md): a removal saves no note, but was taken to hold the field's.

**Fix.** The same.

**Test.** `MishapsPageTest.aDraftNoteOutlastsTheUndoOfAnUnconfirmedRemoval`, which fails without the fix.

**Cost.** None.
