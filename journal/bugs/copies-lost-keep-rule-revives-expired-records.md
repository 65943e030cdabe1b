# A restore from before a keep rule listed expired records again

**Found by** the copies tester and the clocks tester, both models.

**Showed as** a list with a record that the rule had expired, from a bank that was not behind. No release had this bug.

**Cause.** [Leaving the rule's expiries out of the last mark](operator-behind-after-whole-restore.md) assumed that the restored bank has the rule. Only its end or lengthening had a position.

**Fix.** Every change of the rule has a position and a receipt, which removes a special case.

**Test.** `KeepRuleTest.everyChangeOfItIsAMark`. Its first form asserted that a new rule is no mark.

**Cost.** Setting a rule needs the link.
