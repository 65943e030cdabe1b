# Folders from before the first link have their key dated anew

**Found by** a reviewer of 0.5.0, a model, by reading. The tester of the history, a model too, saw the second part once.

**Showed as** earlier lists with pseudonyms in place of the bank's own ids, though it had their key. And a bank that had lost its key exported pseudonyms as `id` without a word.

**Cause.** Such folders look like [emptied machines with a new key](emptied-hub-garbles-earlier-ids.md), so the key was taken to be later than all that they lacked.

**Fix.** The ledger keeps a 64-bit digest of the key with its date, and a bank with that key takes that date.
Where the key is really lost, the own ids are too. Pages, cases and exports now say so under `lacks`, before and after a new key.

**Weighed, and not built.** Refusing such lists until the bank is restored. The manual promises them, and the other banks' rows are right.

**Tests.** `GatewayTest.aKeyThatTheLedgerKnowsKeepsItsDateAndAnotherIsDatedAnew`, which fails without the fix, and `CasesTest.anEmptiedBankDoesNotGoOnWithItsOwnIds`, which was run only with it. No real folder was put back.

**Cost.** The digest and a position leave the bank. The key is 256 random bits, so the digest doesn't help to find it.

**Left.** [The ids are still pseudonyms](emptied-bank-shows-pseudonyms-as-ids.md). A ledger that was rebuilt has no digest until the bank has reported.
