# A load is lost unnoticed if its bank and the ledger both go back

**Open.**

**Found by** reading, during the fix of [a restored ledger that forgot a loss](tools-restored-ledger-forgets-loss.md).

**Showed as** a bank that lacks an acknowledged load and is not called behind.

**Cause** Only the bank and the ledger hold a load's mark. If the ledger is restored and the bank's folders are put back before the two meet, both are as if the load had never been. A restored bank is a new incarnation, and needs `accept-loss`. One that is put back is the old one.

**Fix** None. What they store equals that of a bank that was only switched off, so the sole rule left is to call every bank behind after each restore of the ledger. That would tell the operator nothing about which has lost data.

**Test** `FenceTest.aLoadIsMissedIfBothItsBankAndTheLedgerGoBack`, expected to fail.

**Cost** None.
