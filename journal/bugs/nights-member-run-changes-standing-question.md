# A member's run changed the standing question

**Found by** the nights tester, a model.

**Showed as** a latest list that stayed a member's top 1,000, although the operator's top 20 committed later.

**Cause** Without a schedule, any list of the usual question made it the standing one.

**Fix** Only a list that the operator or a schedule asked for does. The status carries that. A ledger that had such a list before the upgrade keeps its standing question, whoever had asked.

**Test** `LastEndedTest.aMembersUsualQuestionDoesNotDisplaceTheOperators`. It failed before the fix.

**Cost** Ledger format 4.
