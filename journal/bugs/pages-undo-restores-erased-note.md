# Undo brought back an erased note

**Found by** a tester of the pages, a model.

**Showed as** A colleague removed the verdict and erased its notes. U saved the old note again.

**Cause** Undo sends the note that the tab remembers, and the bank accepted any change to a record without a verdict.

**Fix** An undo first checks that the history still holds its note. If not, or if the bank answers 409, it is dropped with that note, and the page says so. A new verdict names the removal that she saw.

**Test** `MishapsPageTest.undoBringsNoErasedNoteBack`, which was seen to fail before the fix.

**Cost** One read for an undo that restores a note.
