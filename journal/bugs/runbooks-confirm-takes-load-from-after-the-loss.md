# `confirm` takes a load from after the loss

**Found by** the runbooks' tester, a model.

**Showed as** a list over 120 of 171 records. The hub was lost, and a bank was put back. A load was stored meanwhile, and acknowledged after the ledger's restore. `aloof confirm` took its receipt as proof.

**Cause.** The guard compared the receipt with the bank's position at its first link to the restored ledger, and not with that at its restart. It also applied only once the bank's copy of the history called it behind.

**Fix.** The catalog keeps where each of its last 1,000 lives ended (`PastLives`), and the bank keeps the life in which a ledger last found it whole. A later load vouches for nothing. The ledger's `doubted_at` is gone.

**Test.** `RestoredLedgerTest.aLoadFromAfterThePutBackVouchesForNothing`, also with a second restart, and with a restart that no member has noted. All four cases failed first.

**Weighed, and not built.** The position of the first new *history* comes too late, since the last member to start may load before the others note the restart. A life changes with that very load. A catalog command to clear the position would have needed a new feature level for every link.

**The same mistake elsewhere,** by reading: a bank forgot its restart at any link, even one that found a loss. If the hub died before it had said `BEHIND`, the next ledger believed the bank. Only a link without loss or doubt counts now.

**What failed.** At first a bank that had not linked since the upgrade could vouch with no load, and four cases of `UpgradeTest` failed. Its loads now count up to the upgrade's restart. That left a load that 0.5.0 had stored after a put-back, if the bank was then upgraded without having linked. But 0.5.0 kept the catalog's history at its last link, so those loads now count only if that was still the history at the upgrade (`PastLivesTest`, which needs the new field, and so never ran on the old code). Earlier releases kept nothing of the kind.

**Cost.** One Raft write after a member's first load, and up to 16 KB of saved catalog.
