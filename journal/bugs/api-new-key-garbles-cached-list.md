# A new key garbles a cached list

The API tester, a model, opened a list at an emptied bank, and then made a new key for pseudonyms. Exports showed ids that no record ever had.

The cached comparison held ids as they would be stored under the former key. The pseudonyms are now part of its key, and so of the key of its records' details. That costs nothing.

`CasesTest.aNewKeyLeavesTheIdsOfEarlierListsAlone` now looks at the list before the key is made, and failed so.
