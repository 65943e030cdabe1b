# Tests that changed with the last fixes to restores

| Test | Change | Why |
|---|---|---|
| `CasesTest.anEmptiedBankDoesNotGoOnWithItsOwnIds` | Its last three lines are now `aNewKeyDoesNotBringThemBack`, and both also require `lacks` in the result | [A known bug's test](../bugs/emptied-bank-shows-pseudonyms-as-ids.md) needs the bank between the two |
| `RestoredLedgerTest.aBankKeepsASnapshotThatTheBackupLacksUntilItIsRetired` | Its check of an explanation moved into a method | A new test makes the same check |
| `WebStateTest.aChangesOutcomeIsItsOwnWhateverCameAfter` | Passes the change, and not its verdict | [The outcome needs the revision that was seen](../bugs/history7-repeated-removal-gets-colleagues-revision.md) |
