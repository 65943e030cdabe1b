# An emptied hub garbles earlier ids

**Found by** the tester of the fixes to guards and restores, a model.

**Showed as** an earlier list whose pseudonyms were decrypted with a bank's new key, into ids that no record ever had. The hub and the bank had been emptied together.

**Cause.** A bank dated its key against the ledger's marks only if it had never been admitted, and the emptied coordinators had admitted it. After a rebuild without the bank there was no mark at all.

**Fix.** A bank that has forgotten its history dates the key too. Without a mark, it takes the highest position of the ledger's snapshots.

**Test.** `RestoredLedgerTest.aKeyOfEmptiedMachinesIsLaterThanTheBanksLists`. The case of the rebuild failed first. The other had been fixed already, without a test.
