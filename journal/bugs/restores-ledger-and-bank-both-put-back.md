# A load is lost unnoticed if its bank and the ledger both go back

**Closed in 0.5.0** as far as it can be: a bank that has restarted [must be shown its last receipt](../declared-copies.md#both-witnesses-go-back). In 0.6.0 a rebuild also asks each bank for what it pinned last (`RebuildTest.aBankMustHaveWhatItPinnedLast`), and the runbook asks for the receipt with the highest position. A restore from a backup reads no bank's copy, so there an older receipt still hides a loss. The rest describes 0.4.0.

**Found by** reading, during the fix of [a restored ledger that forgot a loss](tools-restored-ledger-forgets-loss.md).

**Showed as** a bank that lacks an acknowledged load and is not called behind.

**Cause** Only the bank and the ledger hold a load's mark. If the ledger is restored and the bank's folders are put back before the two meet, both are as if the load had never been. A restored bank is a new incarnation, and needs `accept-loss`. One that is put back is the old one.

**Fix** A bank that the lost ledger had called behind [remembers that](again-emptied-joiner-passes-for-live.md). The rest has none. Take a bank that was switched off when its folders were copied, and a ledger that is then restored. If no snapshot was cut after the lost load, every disk of every site is the same in the two cases. So a rule calls both banks behind, or neither.

| Who might know more | Why that doesn't close it |
|---|---|
| The bank's gateways | They know whether all of them were restarted, as they must be to go back. But so is every bank after a power cut that also took the ledger, and the manual has such banks started after the ledger's restore. Each would be behind, and `accept-loss` would become a reflex |
| Its plain nodes | They are put back with it. If one isn't, its pieces don't show that their load was committed, let alone acknowledged |
| Other banks | Their snapshots name its position, so they could tell of a load that a later snapshot held, and of no other. That part is possible and was not built: each bank would report the others' marks, and so be able to stop them. Telling all banks of every load would disclose when each one loads |

**Test** `FenceTest.aLoadIsMissedIfBothItsBankAndTheLedgerGoBack`, expected to fail. At first it failed in its set-up, as the simulation could not restore a ledger. It now fails at its last assertion.

**Cost** None.
