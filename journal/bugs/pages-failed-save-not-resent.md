# A failed save was not sent again

**Found by** a tester of the pages, a model.

**Showed as** A verdict stayed unconfirmed until a click, against the manual.

**Cause** Drafts were sent again only when the status request failed and recovered, and only in two sections.

**Fix** Unanswered saves are sent again every three seconds, in every section.

**Test** `MishapsPageTest.aFailedSaveIsSentAgain`, which was seen to fail before the fix. `JudgingPageTest` no longer clicks "Try again".

**Cost** None.
