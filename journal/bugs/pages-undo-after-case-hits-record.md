# U after a case removed an earlier record's verdict

**Found by** a tester of the pages, a model, in a browser.

**Showed as** Judging a record, then a case, and pressing U.

**Cause** A case's verdict did not count as the last change.

**Fix** It counts, and U says that it can't be undone.

**Test** `CasesPageTest.undoAfterACaseLeavesTheRecordBeforeAlone`.

A real undo was not built. It would have to give each record another verdict in one request, and some of those are [colleagues'](pages-undo-signs-colleagues-verdict.md).
