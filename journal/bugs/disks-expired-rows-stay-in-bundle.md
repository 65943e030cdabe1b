# Expired rows stayed in a bundle

**Found by** the tester of disks, a model.

**How it showed.** 400 rows of a small load, which the keep rule had expired, were still on all three disks after 35 minutes. The manual says about ten.

**Cause.** No row of a bundle is erased before it is spread, and a few small bundles waited an hour for that, which each restart began anew.

**Fix.** Bundles are due to be spread once an expiry that can't be undone follows the oldest. Every other change can be undone for a day, so its waste comes later than that hour.
Spreading only the slices that have waste would not do: the file stays until all partitions have taken theirs, and the other nodes can't see that waste. All see the catalog's head, also after a restart.

**Test.** `CompactionTest.rowsThatTheKeepRuleExpiresAreErasedWithinTenMinutes`.

**Cost.** Under a keep rule, bundles are spread after each snapshot, even if none of their rows has expired. A run puts that off for up to five minutes.
