# A change of mind after a lost answer was dropped, or clashed with its own author

**Found by** a tester of the pages, a model.

**Showed as** Benign committed but its answer was lost. She went back to Fraud. The page showed Fraud with nothing unsaved, and Benign stood. Otherwise it asked her whether to replace her own verdict.

**Cause** A draft was discarded when it equalled the verdict last read, however old that read was. Nothing recorded what had been sent.

**Fix** Only the bank's answer ends a draft. A draft lists what was sent for it and never answered. After a 409 it reads the history, and goes on from the newest event if that is one of those.

**Test** `MishapsPageTest.aChangeOfMindAfterALostAnswerIsSavedWithoutAClash`, which was seen to fail before the fix.

**Cost** One read after a 409.
