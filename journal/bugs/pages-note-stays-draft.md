# A note stayed a draft when reads were late

**Found by** a tester of the pages, a model.

**Showed as** After J, F, N, a note and Enter past a page's last row, the verdict was saved without the note.

**Cause** Until the record's first read came, the panel took the verdict from the row and from her acknowledged changes, but was not redrawn when one was acknowledged. Enter then found no verdict to save the note with.

**Fix** The panel follows acknowledgements. An acknowledged change also outranks every older read now: after a removal and a new verdict it did not. The form stays once it is shown, so a failed read can't turn a note's letters into keys.

**Test** `MishapsPageTest.aNoteIsSavedThoughReadsAreLate`, which was seen to fail before the fix. `KeysPageTest` types the same keys, so this may be why it once failed under load; that failure left no log. It now also waits for the table before it checks contrast, since a table on its way is dimmed.

**Cost** None.
