# An undo put a colleague's verdict back under another name

**Found by** a tester of the pages, a model, in a browser.

**Showed as** Replacing a colleague's verdict and pressing U.

**Cause** An undo is a new verdict, which the gateway signs with the caller's name.

**Fix** The page offers no undo for the replacement or removal of a colleague's verdict, and U says why.

**Test** `CasesPageTest.undoPutsNoColleaguesVerdictUnderHerName`.

Signing it with the colleague's name was rejected, since the history would then show an act that he never made.
