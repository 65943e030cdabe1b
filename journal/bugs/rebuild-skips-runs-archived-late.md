# A rebuild skips runs that a bank archived late

**Found by** a tester, a model, by reading.

**Showed as** nothing on real processes. It takes two restores of the ledger, the second from a newer backup, and then a rebuild of a long history.

**Cause.** The bank's archive then holds older revisions behind newer ones. Its pages were cut by revision as if it were in order.

**Fix.** `History.pageOfCopy` first finds the records that are out of order, and merges them in.

**Test.** `HistoryGapsTest.aCopyGivesBackWhatItHasArchivedLate`.

**Cost.** A pass through the rest of the archive for each page of a rebuild.
