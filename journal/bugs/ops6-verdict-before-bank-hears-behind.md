# An emptied bank took a verdict before it heard of its loss

Open in part. **Found by** the tester of the operator's fixes, a model.

**Showed as** A client repeated a verdict without a revision while an emptied bank started, and got 200 just after the link. After the restore it stood over the backup's. That took a link of 100 ms each way, or 11 starts on loopback.

**Cause** [The refusal](history5-emptied-bank-verdict-overrules-backup.md) waited for the ledger's word, which comes with the history's last page. The gate for tokens opens before the first.

**Fix** A bank that has had no load also refuses if its folders are not those that setup made, or if its position has jumped and the ledger has not found it whole since. The first needs no link, so it also covers `aloof token resume` and a hub that was emptied too. The link's check puts the jump into the log before it opens the gate.

**Weighed, and not built** Asking the link for the marks that the bank lacks: only the leading gateway has them, and the others open their gates on its word. Refusing at every bank without a load: new banks take verdicts today.

**Tests** `GatewayTest.anEmptiedBankAwaitsItsRestoreFromTheOpeningOfItsGateUntilItsLossIsAccepted` and `emptiedFoldersAwaitARestoreWithoutAnyLinkUntilTheirFirstLoad`. Both failed under the old condition.

**Cost** A new bank whose machines began without setup's data folders takes no verdict before its first load. A bank that has had a load is not affected, with or without a link.

**Left** Copies of setup's own empty folders pass for a new bank until a ledger that knows of a load has answered them. `GatewayTest.soDoCopiesOfSetupsOwnEmptyFolders` is expected to fail. They are a new bank's very files, so a fix would also have new banks wait for a ledger or a load.
