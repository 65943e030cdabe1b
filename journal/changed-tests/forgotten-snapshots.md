# Tests that changed with the listing of forgotten snapshots

| Test | Change | Why |
|---|---|---|
| `RestoredLedgerTest.aBankKeepsASnapshotThatTheBackupLacksUntilALaterOneIsRetired` | Now `…UntilItIsRetired`. It requires that the hub lists the snapshot, and retires that one, by command and by retention | [The rule about a later one is gone](../bugs/forgotten-snapshot-keeps-deleted-record.md) |
| `Referee.checkSchemas` | Skips a record without banks | The ledger's record of a forgotten snapshot has the lost ledger's schema number. The banks' own records are checked as before |
| `AllowedFields` | Allows `SyncReply.forgotten` | Its three numbers came from the ledger |
| `CasesPageTest.aLoadStaysConfirmedThroughARestartWithoutTheLink` | No known bug any more, and waits for the mark's file | [No load waits for that file](../bugs/pages-restart-forgets-confirmations.md) |

In `PlantedBugs`, the edit for "a stamp that outlasts its undo" follows a line of `VersionJudge` that another fix had changed. It takes out the same check. Only `VariantTest` was run with it.

`SafeguardsTest.aRestoredBankAnswersNobody…` restores without the coordinators, which [now takes the bank's own folder](../bugs/emptied-bank-takes-revoked-backup-key.md). That folder's revocations are deleted first, as before, and the repeat still uses the backup key. A copy that waits now has its revocations, so the wait is seen with the folder's key, and the revoked one must be refused as such already then.
