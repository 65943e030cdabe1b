# The policy form misstated what was saved

**Found by** a tester of the pages, a model.

**Showed as** After a lost answer it said "Not saved yet" of a cap that was in force. An emptied allowance showed "The cap" and saved 2,000.

**Cause** The form knew only saved and unsaved, and took a trial's unset allowance for the default.

**Fix** It says "Not confirmed" and reads the policy again. An emptied allowance shows as the default.

**Test** `MishapsPageTest.aPolicyWhoseAnswerWasLostIsNotCalledUnsaved`, which was seen to fail before the fix. Also `anEmptiedAllowanceIsShownAsItsDefault`.

**Cost** None.
