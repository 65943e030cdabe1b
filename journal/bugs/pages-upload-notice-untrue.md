# The notice of an unconfirmed upload was untrue

**Found by** a tester of the pages, a model, in a browser.

**Showed as** "Nothing was stored" after a check of a stored file, and "Repeat it" above an acknowledged load.

**Cause** The notice was the last request's outcome.

**Fix** Each unanswered upload has a notice that follows its key in the list of loads. An undo's notice ends when the list confirms it.

**Test** `LoadsPageTest.anUnansweredUploadKeepsItsKeyAndItsNoticeThroughOthers` and `whatTheCoordinatorsHaveNotConfirmedIsShownSoAndCanBeRepeated`.

Four older checks waited for "Not confirmed" or "does not answer" above a load that the list showed as acknowledged. They now wait for "Acknowledged".
