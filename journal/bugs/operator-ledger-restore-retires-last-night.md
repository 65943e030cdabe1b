# A ledger's restore retires the last night's snapshot

**Found by** the tester of the operator's tools, a model.

**Showed as** a latest list without values, attributes or cases, after a restore from a backup that was taken before the night.

**Cause.** A bank retired each snapshot that the restored ledger lacked, since nobody else would.

**Fix.** The bank keeps it until the ledger retires a later one, so the retention and `--retire` still reach it. It notes the snapshot's schema, since the ledger may use that version's number again. Entries of earlier formats replay as before.

**Test.** `RestoredLedgerTest.aBankKeepsASnapshotThatTheBackupLacksUntilALaterOneIsRetired`, which failed first.

**Weighed, and not built:** seven days by the bank's clock. A log's entries must replay without a clock, and the retention is the operator's.

**Cost.** No run can use such a snapshot. Waiting for a later one [kept deleted records](forgotten-snapshot-keeps-deleted-record.md), so the ledger now lists and retires it, and the test has changed with that.
