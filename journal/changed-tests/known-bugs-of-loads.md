# Expected failures of loads that became tests

These have had no second reader yet.

| Test | Change | Why |
|---|---|---|
| `OtherDatabaseTest.anUndoLosesNoRowThatAFeedHasPassedOverForIt` | Requires the refusal, and then the row | It had accepted either |
| `PieceTest.anotherPiecesRowIsNoticedInFormat2` | The file first passes through a store | Nothing in an unsealed file can show the fault. `UpgradeTest` requires that a node leaves none |
| `RareSpellingsTest.aCodeThatPandasWroteAsAFloatIsTheSameAttribute` | Replaced by `CaseValuesTest` | [The fix](../bugs/loads-float-code-is-another-case.md) is in the cases, and leaves the stored text |
