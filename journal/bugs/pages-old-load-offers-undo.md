# A load that was too old offered an Undo

**Found by** a tester of the pages, a model.

**Showed as** The page asked whether to take the load back, and the bank then refused.

**Cause** The list of loads didn't say which can still be undone.

**Fix** `GET /v1/loads` has `undoableFrom`, and the page offers no Undo before that position.

**Test** `LoadsPageTest.aLoadThatIsTooOldOffersNoUndo`, which failed first.
