# A successor gateway declines a run that its bank had joined

**Open.** It errs toward disclosing less, and touches only runs that a member asked for.

**Found by** a reading of the code, by a model.

**Showed as** a member's run that `Admission` admits, and declines after a restart, once another question has become the standing one.

**Cause** The verdict is kept in memory. A successor judges again, by the standing questions of that moment.

**Fix** None. Taking an entry in the disclosure log as the verdict is unsafe, since it would override a policy that was
tightened during the run. The verdict would have to be written to the bank's log with its policy's version.

**Test** `PolicyTest.aSuccessorStaysInAMembersRunAfterTheStandingQuestionHasChanged`, expected to fail.

**Cost** None.
