# A SQL deletion under a load's key did nothing, with exit 0

**Found by** the feeds tester, a model.

**Showed as** "Nothing changed" and a record that stayed, when a job used the day as the key of both its
steps.

**Cause** A query got any receipt that was stored under its key.

**Fix** The receipt keeps a hash of the address, user, query, watermark and kind, and any other is refused.

**Test** `LoadingTest.aQuerysKeyGivesItsFirstReceiptToThatQueryAlone`.

**Cost** A new field in the receipt. One from before 0.4.0 is compared only by its kind, and by whether it
came from a database.
