# A repeated `accept-loss` hides a new loss

**Found by** the runbooks' tester, a model.

**Showed as** a list without an acknowledged load. After a ledger's restore the operator repeated an old `accept-loss`, as the runbook said, and step 4 then showed the bank as `linked`.

**Cause.** The runbook treated `accept-loss` as a setting. It is a word on one loss, and accepts whatever is lost when it is given.

**Fix.** Step 3 no longer repeats it, and step 4 shows what is still lost. The command prints the loss that it accepts.

**Test.** `RestoredLedgerTest.whatStepThreeRepeatsAcceptsNoNewLoss` reads step 3 from the manual and follows it. It failed with the old page.

**Cost.** A loss that was accepted after the backup shows once more.
