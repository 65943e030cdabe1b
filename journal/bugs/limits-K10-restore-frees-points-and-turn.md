# A restore freed points and a turn

**Found by** the limits tester, a model.

**Showed as** 523 points that fell to 0 after a restore, and a second turn minutes into the first.

**Cause** Lost points were estimated only for runs that had a result, and turns were read only from the bank's own log.

**Fix** Every ended run that has no charge, or has lost entries, counts with the other banks' candidates as its points. A run that the limit refuses gets a charge of 0, or each refusal would have added to the count. A run with lost entries that didn't draw on the allowance holds its question's turn.

**Test** `LostEntriesTest.thePointsOfALostRunCountHoweverItEnded` and `AllowanceTest.aLossGivesNoSecondTurn`. Both failed before the fix.

**Cost** A run that ends before a bank has answered any point counts there with the others' first candidates.
