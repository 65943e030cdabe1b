# A new order of features has a replay taken again (fixed)

**Found by** the tester of recorded histories, a model, on real processes.

**Showed as** 100 replaced rows in the receipt of a replay that changed no value.

**Cause.** A stamp's checksum goes by the features' order, and is stored.

**Fix.** A record is compared in each order in which its features were ever loaded, and in the offered one.

**Tests:** `VersionedLoadTest.featuresInAnotherOrderMakeNoOtherRow`, which failed before the fix.

**Cost.** The stamps keep their old order, so each such replay reads the records.
