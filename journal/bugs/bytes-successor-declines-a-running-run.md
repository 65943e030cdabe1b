# A successor gateway declined a run that its bank had joined

**Found by** a reading of the code, by a model.

**Showed as** a member's run that `Admission` admits, and declines after a restart, once another question has become the standing one.

**Cause** The verdict was kept in memory. A successor judged again, by the standing questions of that moment.

**Fix** The ledger notes in the run's record whether it asked a standing question when it began. A bank had only the coordinators' word for those questions before too. Its own policy still holds at once.
Taking an entry in the disclosure log as the verdict would have overruled a policy that was tightened during the run.

**Test** `PolicyTest.aSuccessorStaysInAMembersRunAfterTheStandingQuestionHasChanged`, which failed before the fix. It was not tried on real processes.

**Cost** One more field. A member's run that began under 0.3.0 and outlasts the upgrade is declined, and must be asked for again.
