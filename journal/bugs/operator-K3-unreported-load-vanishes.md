# A load that was acknowledged without a link vanished unnoticed

**Found by** the operator tester, a model.

**Showed as** a list without an acknowledged record. The bank loaded it while its link was down, was emptied, and was restored from an earlier backup.

**Cause.** A load was acknowledged at the catalog's commit and reported later. The ledger can only miss what it was told of.

**Fix.** A load, deletion, undo or expiry is acknowledged once the ledger holds its mark. The coordinator tells the gateway of each mark that it has written
(`ToBank.recorded`), and the loader's last step (`LoadConfirmer`) asks the gateway. The gateway says yes if its catalog has the receipt, its link has had a mark at or after it recorded, and no restore came in between.
Reports were already conditional on the ledger's last one, so any later copy is checked against that mark. The linked copy confirms, not only the live one, since an emptied bank reloads before `accept-loss`.
Repeats are confirmed like first tries. A refusal during this step becomes exit 1, because exit 2 says that nothing is stored.

A timed lease was not taken: it still loses a load that is acknowledged within the lease. Nor was a request through the leader's relay, since the coordinator already knows when it has written the mark.

Emptied machines look like a bank that has not joined, so no rule can let only the latter load alone. `--before-joining` is the user's word for it. It counts only while the bank has met no ledger, or was removed, so a job that keeps the option is safe afterwards.

**Test.** `FenceTest.aLoadIsConfirmedOnlyOnceTheLedgerHasItsMark`, and `UnlinkedLoadTest` for each command and request, the message and the repeat.

**Cost.** Loads end with exit 1 or 503 while the coordinators or the link are down for over 30 s. Each waits for one round trip to the ledger and its commit. The link is at version 4.
