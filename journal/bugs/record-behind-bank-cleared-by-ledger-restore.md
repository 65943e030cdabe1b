# Old folders ended a loss that the lost ledger had known of

**Found by** the tester who checked the clients' record, a model, on real processes.

**Showed as** a list over 10 of 20 acknowledged records. The bank was emptied and `BEHIND`, the ledger was restored, and then the bank's older folders were put back.

**Cause** The emptied machines said that they had been behind, but the restored ledger listened only to the copy that it awaited. The old folders have that copy's id, and knew of no loss.

**Fix** Once any copy comes from the lost ledger with that word, no copy is awaited any more, and only `accept-loss` ends the doubt.

**Test** `ForgottenLoadsTest.oldFoldersDoNotEndALossThatTheLostLedgerKnewOf`, seen to fail.

**Cost** If the whole live copy returns in that state, it needs `accept-loss` too. It can't be told from its own older folders.
