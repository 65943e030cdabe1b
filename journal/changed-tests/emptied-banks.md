# Tests that changed with the label on an emptied bank's results

| Test | Change | Why |
|---|---|---|
| `CasesTest.anEmptiedBankDoesNotGoOnWithItsOwnIds` | Its last three lines are now `aNewKeyDoesNotBringThemBack`, and both also require `lacks` in the result | [A known bug's test](../bugs/emptied-bank-shows-pseudonyms-as-ids.md) needs the bank between the two |
