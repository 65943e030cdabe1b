# A namesake's verdict was replaced unasked

**Found by** a tester of the pages, a model.

**Showed as** Two tokens were both named Ana. The second replaced the first one's verdict without a question, under the first one's note.

**Cause** The page told her own verdicts by the author's name.

**Fix** It compares the author's id, which verdicts now carry. Older verdicts have only a name.

**Test** `MishapsPageTest.aNamesakesVerdictIsNotReplacedUnasked`. It was not run before the fix.

**Cost** With a new token, she is asked before she replaces what she saved with her old one.
