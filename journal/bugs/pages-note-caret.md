# More text went before a saved note

**Found by** a tester of the pages, a model.

**Showed as** After J, K and N, typing went in at the start of the note.

**Cause** A new field's caret is at 0.

**Fix** N puts it at the end.

**Test** `MishapsPageTest.aNoteIsContinuedAtItsEnd`, which was seen to fail before the fix. `KeysPageTest` no longer presses End.

**Cost** None.
