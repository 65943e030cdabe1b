# A rebuild after a restore chose the wrong latest list

**Found by** a tester, a model, as a lead without a script. A test showed it.

**Showed as** a latest list of the operator's newest question, though the top 1,000 had a list and there was no schedule.

**Cause** The status says whether that list was ever made. A restored ledger had forgotten it, and the rebuild took that ledger's status with the banks' later runs.

**Fix** The rebuild sets that from the runs. It costs nothing.

**Test** `RebuildTest.theUsualListThatARestoreForgotIsTheLatestAgain`, which failed without the fix.
