# A drill of a bank that had not joined yet became the live copy

**Found by** the tools tester, a model.

**Showed as** a list from the drill, without an acknowledged record, after `aloof banks --add`.

**Cause.** A restored copy waited only if the ledger knew a live one.

**Fix.** It also waits if the bank has never reported. The one exception is a ledger of 0.2.0, which has marks and no live copy: its bank may have been restored long ago, and must link after the upgrade.

**Test.** `SettingsTest.aRestoredCopyOfABankThatHasNeverLinkedNeedsTheOperator` has the rule.
It does not reach the fence, so `FenceTest.aRestoredDrillOfABankThatHasYetToLinkWaits` plays the drill. Both fail without the fix.

**Cost.** A bank that was restored before it joined needs `--take-over`.
