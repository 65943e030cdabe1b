# After two restores of the ledger, a lagging bank lacked lists

**Found by** the tools tester, a model, from reading.

**Showed as** In a test of the ledger alone: a bank has not yet copied a list, the ledger is restored from a backup without it, and then from one with it. The bank never got it. If it had seen the run start, it kept it as `incomplete`.

**Cause** A bank asks for the changes after its revision. The first restore takes that past all of the newer backup's.

**Fix** The ledger's status lists its restores. A bank that finds one missing which it knew of goes through the whole history again before it goes on, and takes what it lacks. A list also replaces the end that a restore had given its run.
The second pass has a counter of its own. Setting the revision back would have been shorter, but the hello shuts out older ledgers by it, and the bank's caches go by it.

**Test** `HistoryGapsTest.aLaggingBankGetsTheListsOfANewerBackupAfterAnOlderOne`. Its case with an archive found that a restart dropped the list again.

**Cost** Each bank is sent its history once more if a restore undoes an earlier one, as when one backup is restored twice.
