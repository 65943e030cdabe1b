# A rebuild retires the snapshots that a restore had forgotten

**Found by** the last tester of the operator's tools, a model.

**Showed as** a latest list without values or cases, after a restore of the ledger and then a rebuild from the banks.

**Cause.** The rebuild took the copies in as an old bank would, which retires each snapshot in a gap. [Our fix](forgotten-snapshot-keeps-deleted-record.md) then passed that on to the banks as a real retirement.

**Fix.** The rebuilt ledger keeps them, and refuses runs on them.

**Test.** `RebuildTest.aSnapshotThatAnEarlierRestoreForgotIsKeptAndCannotBeRun`. It was not run without the fix, and the tester's script was not run again.

**Cost.** None.
