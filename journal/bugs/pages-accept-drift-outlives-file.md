# "Accept drift" held for the next file too

**Found by** a tester of the pages, a model, in a browser.

**Showed as** 8,000 good rows were replaced by cents.

**Cause** The form kept its boxes.

**Fix** Choosing another file clears every box but "Refuse on a warning".

**Test** `LoadsPageTest.whatIsAcceptedForOneFileIsNotForTheNext`.
