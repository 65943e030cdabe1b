# A restore by a fast clock shut out every later one

**Found by** the operator tester, a model.

**Showed as** coordinators that were shut out for good after each restore, for as long as an earlier restore's clock had been ahead.

**Cause** The restored revision came from the clock, and alone said which restore was last.

**Fix** When a bank first dials a restored ledger that has cut no snapshot yet, and its revision lies in that ledger's future, the ledger skips past it and ends what it had begun. A revision in the past still shuts it out, as that of a later restore must. If the clock passes the bank's revision between the restore and the bank's call, the restore has to be repeated, and then works.

**Test** `HistoryGapsTest.aRestoreSkipsPastOneThatWasMadeByAFasterClock` and `CoordinatorTest.aRestoredLedgerTakesABankFromOneWhoseClockWasAhead`, which failed before the fix. The test after each checks the limits.

**Cost** One entry for each bank after a restore. Ledger format 4.
