# A restored ledger forgot that a bank had lost data

**Found by** the tools tester, a model.

**Showed as** a list without an acknowledged record and without `accept-loss`, once both the bank and the ledger had been restored.

**Cause.** Only the ledger holds the marks, and its backup lacked the later ones.

**Fix.** If a copy takes over before a restored ledger has met the live one, the bank is behind until the operator accepts the loss. The first form of that [had gaps](restored-unmet-bank-passes-for-whole.md).
A bank whose folders are put back from copies while the ledger is lost [still passes](restores-ledger-and-bank-both-put-back.md): it is the live incarnation, and no site knows more.

**Test.** `SettingsTest.aCopyThatTakesOverAtARestoredLedgerIsBehindUntilItsLossIsAccepted`.
It fails if no mark is counted as lost.

**Cost.** An `accept-loss` after restoring both, also if nothing was lost.
