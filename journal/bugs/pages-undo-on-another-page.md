# Undone loads looked as if they stood

**Found by** a tester of the pages, a model.

**Showed as** A load's state was wrong when its undo was on another page.

**Cause** States were worked out from the page shown.

**Fix** The page reads all newer receipts.

**Test** `MishapsPageTest.aLoadIsShownUndoneWhenItsUndoIsOnAnotherPage`, which was seen to fail before the fix.

**Cost** Later pages fetch the earlier ones too.
