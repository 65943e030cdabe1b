# A restore of the ledger made a bank that was behind pass for whole

**Found by** a tester of the fixes, a model.

**Showed as** a committed list with none of a bank's 100 acknowledged records, and no `accept-loss`. The bank had joined after the ledger's backup, lost its disks, and was `BEHIND` when the ledger was restored.

**Cause** If the backup names no live copy, [the restored ledger awaits](restored-unmet-bank-passes-for-whole.md) any that has history from before the restore. But a copy that is behind gets history too, and only the ledger knew that it was. So the same happened to machines that were behind at a restored ledger when that restore was repeated, and to a live copy whose folders had been put back.

**Fix** Each page of history says whether its copy is behind, the copy keeps that in its log, and its hello repeats it. The report of such a copy doesn't end a restored ledger's wait. It can't name the marks that it lacked, so it stays behind until `accept-loss`.

The status in the history names the banks that are behind, but would not do: it is only on the last page of a catch-up, and leaves out a bank that has left.

**Test** `FenceTest.aBankThatWasToldOfItsLossStaysBehindAtARestoredLedger` and the one after it, which failed before the fix. Their first form failed for another reason: the simulation's observers took a restore of the ledger for one of its commands.

**Cost** A flag in each page and hello. An `accept-loss` that the bank had not heard of when the ledger was lost must be repeated.
