# After two restores of the ledger, a lagging bank lacks lists

Open.

**Found by** the tools tester, a model, from reading.

**Showed as** In a test of the ledger alone: a bank has not yet copied a list, the ledger is restored from a backup without it, and then from one with it. The bank never gets it. The ledger has the list, so the operator can read it.

**Cause** A bank asks for the changes after its revision. The first restore takes that past all of the newer backup's.

**Fix** None, and none was tried. The bank could go back to the revision at which it met the first restore, but it also keeps runs that only that ledger made, in an archive that is ordered by revision.

**Test** `HistoryGapsTest.aLaggingBankGetsTheListsOfANewerBackupAfterAnOlderOne`, expected to fail.
