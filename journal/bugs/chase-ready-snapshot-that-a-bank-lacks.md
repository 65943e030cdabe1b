# A snapshot is ready although a bank lacks it

**Found by** the tester of known leads, a model.

**Showed as** a refused run on a `ready` snapshot. A bank had pinned it, and was restored while another bank was awaited.

**Cause.** A bank was asked about its pins once for each link, and only about snapshots that were ready by then.

**Fix.** Each snapshot is asked about once for each link, with the page that calls it ready.

**Test.** `FenceTest.aPinThatARestoreHasDroppedShowsOnceItsSnapshotIsCut`, which failed first.

**Cost.** About 20 bytes for each bank and snapshot. The snapshot shows as ready until the bank has answered.
