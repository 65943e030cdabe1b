# A restart without the link forgets which loads are confirmed

**Found by** a model, by reading.

**Showed as** confirmed loads that `aloof loads` and the page called not confirmed, until the link returned.

**Cause.** Only a gateway's memory held the ledger's word.

**Fix.** The gateway that hears it writes the mark, with its stamp, to the file `confirmed` in its data folder (`ConfirmedMark`). It counts only while the catalog has that mark, so it can't vouch for another load after a put-back.

**Weighed, and not built.** The snapshots in the bank's copy of the history can't stand in, since after a restore their positions may name other loads. A Raft entry would outlast that gateway's disk, but would cost one for each load.

**Test.** `CasesPageTest.aLoadStaysConfirmedThroughARestartWithoutTheLink`, which was a known bug. It now waits for the file before its kill.

**Cost.** At most one small synced write a second, for which no load waits. So a load from the last second before a crash, or one whose gateway has lost its disk, is still called not confirmed until the link returns. That is the safe side: its loader keeps the files longer.
