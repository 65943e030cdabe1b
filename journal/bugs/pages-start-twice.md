# Start began two runs, or one with an old top

**Found by** a tester of the pages, a model.

**Showed as** Enter twice started two runs. So did Start after a lost answer and a reload, or ten minutes later. An open form kept an old `top`.

**Cause** The form kept the focus after a quick answer. A reload emptied it, so the request differed. The request's key expired, and loads and runs shared one. Fields were filled in once.

**Fix** The form gives up the focus, comes back as the unanswered request, and follows its question. Keys no longer expire: the page already says when a press was a repeat.

**Test** `MishapsPageTest.aStartWhoseAnswerWasLostIsRepeatedAfterAReloadAndAnHour`, which was seen to fail before the fix. Also `anOpenStartFormFollowsItsQuestion`.

**Cost** None.
