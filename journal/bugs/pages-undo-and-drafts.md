# Undo discarded a draft note, and left an unconfirmed verdict

**Found by** a tester of the pages, a model.

**Showed as** U replaced a typed note by the earlier verdict's. After a failed save it only showed the record.

**Cause** A draft had one note for both what is typed and what is sent, and undo knew only acknowledged changes.

**Fix** An undo carries the note that it restores apart. Of an unanswered change, it sends the verdict from before. A change that was refused is dropped.

**Test** `MishapsPageTest.undoKeepsADraftNote`, which was seen to fail before the fix. So was `undoTakesBackAVerdictThatWasNotConfirmed`. `KeysPageTest`'s model now keeps the draft too.

**Cost** None.
