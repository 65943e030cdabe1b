# Tests that the last fixes of 0.6.0 changed

The second reader, a model, read every removed or altered line of the tests from a6c16962 to b6bc4bf3, and ran none of them. It wrote one of these changes, which only adds an assertion to `ConsentTest`.

| Test | Change | Ruling |
|---|---|---|
| `RestoredLedgerTest`: a snapshot that the backup lacks | It is listed and retired itself | Stricter. The old rule, that a later one takes it along, was the bug |
| `Referee.checkSchemas` | Skips a record without banks | As strict. Only the ledger's new record of a forgotten snapshot has none |
| The history check's `AllowedFields` | `SyncReply.forgotten` may leave | Rightly changed: the ledger had made those numbers, and `docs/privacy.md` lists them |
| `CasesPageTest`: a load stays confirmed | No known bug, and waits for the mark's file | Narrowly looser than the known bug: a crash within a second of the confirmation can still forget it, on the safe side |
| `PieceTest.anotherPiecesRowIsNoticedInFormat2` | No known bug, and the piece is sealed first | Follows the fix. A block that was misplaced before the upgrade is sealed in, and only the changelog's comparison finds it |
| `ValueTextsTest`: a float64 that fits a float32 | Requires both spellings | As strict: the exact digits are shown. No one text could be right for both types |
| `RareSpellingsTest`: `5411.0`, a known bug | Replaced by `CaseValuesTest` | As strict about the harm, two cases for one code. The stored text stays as given |
| `OtherDatabaseTest`: an undo and a feed, a known bug | Requires the refusal, and the row after the undos | Stricter. The old case passed on any refusal |
| `WindowEdgesTest`: a change of the clocks, a known bug | Three zones and 22 nights | Stricter. What is left is a new known bug |
| `NightsTest`, `PolicyTest`, `RolesTest`, `IdAsVersionTest`, `SplitUpdatesTest`, `BankCallerTest`, `GatewayTest`, `CasesTest`, `TestBank`, `HistoryCheckTest` | Shared set-up, and more cases | As strict, or stricter |
| `ErasureTest`, `FirstLinkTest`, `PlantedBugs` | A message is required, a helper is shared, and an edit follows the code | As strict, or stricter |
| `UncutSnapshotTest` | The loss is accepted first | Stricter: its author now sees it fail without its fix |
| The simulation's `Analyst`, `Membership`, `Loader` and `Referee` | [Narrower excuses](../loose-tests.md) | Stricter, and `Membership` is no longer looser than in 0.5.0. Two excuses are new: a bank's own word that its records don't fit, and a schema that it forgot with its catalog. Each needs a change of schema and a loss or an absence |
| `MissingGuardsTest`, and `SimulationTest.aMissingFenceIsCaught` | Each planted bug has a scene, in place of up to 2,000 or 600 random seeds | As strict on the rules: the same edits must cause the same failures, and the product must pass each scene. **Looser on the seeds:** CI no longer shows that random stories reach these guards. Kept, since the old form failed by chance |
| `RunbookSimulationTest`, `SchemaSimulationTest`, `SimulationTest`: rare events | Up to five turns of seeds until all have happened, where there were one or three | Every seed that runs must still pass, the old ones first. **Looser on the seeds:** an event may become rarer unnoticed. Kept for the same reason |
| `SimulationTest`: a wave that asks a node again | Caught within 200 seeds, where it was 40 | Looser in the same way |
