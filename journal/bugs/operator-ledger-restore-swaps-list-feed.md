# A ledger's restore swaps a list feed

**Found by** the tester of the operator's tools, a model.

**Showed as** a load that was stored with its features swapped, or without a new one, and a wrong list. The schema had changed since the ledger's backup, and the feed had followed.

**Cause.** The bank's loads followed whichever version the ledger had in force, also backwards.

**Fix.** Each version notes the era in which it took effect. A bank's catalog never goes to an older one by itself (`SchemaConsent.follows`). It stays with its own until a later version takes effect, or its auditors agree to the one in force. Named columns load as before, and a list column in another order than the ledger's is refused.

**Test.** `AgreedSchemaTest.aRestoreOfTheLedgerTakesNoVersionBackFromTheLoads`, which failed first.

**Weighed, and not built.** The ledger could take the versions back from the first bank that dials. But the operator may announce one before that, under the same number, and one bank would speak for all.

**What failed.** The test's first form restored a ledger that had not been emptied, which is refused, so it failed for the wrong reason.

**Cost.** If the lost version dropped a feature, runs are refused from the bank's next load until the change is repeated. If the bank went back too, nothing knows of the version.
