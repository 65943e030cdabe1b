# An emptied bank gives pseudonyms as its ids

Open, and labelled.

**Found by** the tester of recorded histories, a model.

**Shows as** earlier lists whose own rows have, as `id`, what other sites see, from the bank's emptying until its restore. A program that ignores `lacks` takes them for the bank's own.

**Cause** The lists come back from the ledger, and the key only from a backup.

**Done** [Pages, cases and exports](put-back-dates-key-anew.md) said so already. `GET /v1/results/{run}` was the one answer that didn't, and now has `lacks` too (`CasesTest.anEmptiedBankDoesNotGoOnWithItsOwnIds`). The bank takes no verdict meanwhile.

**Why no refusal** The bank can't know whether a backup exists. For one without, the manual promises these lists with these ids, and `CasesTest.aNewKeyLeavesTheIdsOfEarlierListsAlone` and the testers' scripts read them before a new key is made. Leaving `id` out would break the same programs. Neither was built.

**Test** `CasesTest.norDoesItGivePseudonymsInTheirPlace`, marked as a known bug.
