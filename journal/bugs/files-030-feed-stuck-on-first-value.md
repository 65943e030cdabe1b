# A feed of 0.3.0 was refused for good when a sparse feature got a value

**Found by** the files tester, a model.

**Showed as** "The loader can't tell which rows are new" on every night after the upgrade, though no type had changed.

**Cause.** [An earlier fix](readers-first-feed-after-upgrade-revives-records.md) suspected any form of cell that no known row had, and nulls have no form.

**Fix.** The suspicion is checked. An unknown row is looked up in each mix of the narrower types that the known rows leave possible, and only a hit refuses.

**Test.** `PostgresTest.soIsOneThatHasChangedToAFormThatNoKnownRowHas` fails without the fix. `sparseColumnsThatWereWidenedInSeveralWaysMakeNoRowNew` keeps the refusal.

**Cost.** That one load keeps up to 2 million cells and hashes up to 67 million. Beyond that it is still refused, as when a changed row has whole numbers in some 20 float
columns that are null in all known rows. A sparse column that changed in a way that is no widening, as from `boolean`, goes unseen like any other.
