# A member cuts a day under the standing policy

**Found by** the tester of limits, a model.

**Showed as** a member's run that told a record of 14:10:07 from one of 14:10:06, at a bank with the default policy.

**Cause.** Any later window of 24 hours counts as a `last=24h` question, and members had their own edge under every policy.

**Fix.** A bank declines a run that needs the members' edge, unless it joins any run or answers fine windows. A member's run of the schedule's very window counts among the schedule's three edges, since before the first night it may be the first to ask it.

**Test.** `WindowEdgesTest.aStandingQuestionGivesOtherMembersNoEdge` failed first. An old test had expected the leak: see [the changed tests](../changed-tests/final-lists.md).

**Cost.** Members can no longer ask for the 24 hours up to now by default.
