# After a reload, a case's note was taken for shortcuts

**Found by** a tester of the pages, a model, in a browser.

**Showed as** "fine", typed on after a reload, saved Fraud on the open row.

**Cause** Only the record's note and the lookup kept their cursor.

**Fix** The case's note and "Find" keep theirs too. The note no longer waits for the case to load, and a cursor is kept for one case or grouping.

**Test** `CasesPageTest.aCasesNoteAndASearchGoOnAtTheirCursorsAfterAReload`.
