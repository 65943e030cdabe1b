# Leads about restores

Testers that were models left these without a script. A model read the code for each.

| Lead | Outcome |
|---|---|
| `pseudonyms --on` passes in a bank of 0.3.0 whose last 1,000 loads were empty | It now also counts the stored records. By reading, and without a test |
| A rebuild skips runs that a bank archived out of order | [Fixed](bugs/rebuild-skips-runs-archived-late.md) |
| Pseudonyms on emptied machines block a restore | [Fixed](bugs/chase-pseudonyms-on-emptied-bank-blocks-restore.md) |
| A repeated `schedule --at` ends the hold, and later admissions pass for new | Fixed: only `--resume` ends it |
| Null pointers when a restore lowers the number of partitions | Fixed: `CatalogView.partition` has its caller try again |
| A score or run is told "There is no run" | [Fixed](bugs/run-under-way-at-restore-is-denied.md) |
| A drill's backup replaces production's | [Fixed](bugs/drill-replaces-productions-backup.md) |
| The steps for a stolen authority omit `members.pem` | The manual has it now |
| After a rebuild from a bank's old copy, the advice is a restore or `accept-loss`, and not a take-over | A rebuild now refuses replaced machines if any bank knows of the take-over. If none does, the bank is rightly behind, and the manual names the take-over. The message is unchanged, since it is part of the replayed status |
| `aloof banks` says `AWAY` while the waiting copy says `CLOSED` | No fault, by reading: the first is about the copy that the ledger holds to be live |
| A change of policy at emptied machines leaves the restored bank with some defaults | Shown once: after `--points 777` there, the restored bank had a cap of 5,000 and 100 scores, and not its backup's 90,000 and 5,000. [Open](bugs/policy-change-at-emptied-bank-brings-defaults.md) |
| `aloof banks` calls a bank linked a moment before a restored ledger finds it behind | Fixed: it is `AWAY` until its report is judged (`RestoredLedgerTest.aRestoredLedgerCallsNoBankLinkedBeforeItHasJudgedIt`) |
| A run that waits at the emptied hub stops a rebuild | It must, since the ledger can't tell that it was emptied. The refusal now names `aloof cancel`, and the runbook pauses the operator's jobs |
| An emptied bank shows pseudonyms as its ids until it is restored | It has no key. [`lacks` says so, and it is open](bugs/emptied-bank-shows-pseudonyms-as-ids.md) |
| `unlistedSince` names the nights that a restored ledger has forgotten | [Fixed at the banks](bugs/restored-ledger-names-listed-nights.md) |
| An emptied, unlinked bank takes a restore from a revoked backup key | [Fixed](bugs/emptied-bank-takes-revoked-backup-key.md) |
| A drill's run fails under a tight budget or cap of the backup | Shown: a cap of 900 ends a list of 1,000, and says so. That is the policy at work, and the manual now says to raise it in the drill |
| `drill --hosts` | Run with one coordinator and three nodes. It restored all 3,000 records, with three copies, and its run committed under the default policy |
| A gateway whose disk fails keeps its seat past `takeover_seconds` | [Fixed](bugs/gateway-with-failing-disk-keeps-its-seat.md) |
| After a restore and a rebuild, the latest list was a run of the top 100,000 | Mostly as the manual says: a rebuild has no schedule, so the operator's newest question stands. But it also stood over a list of the top 1,000 that the restore had forgotten. [Fixed](bugs/rebuild-forgets-the-usual-list.md) |
| After the same, `aloof schema --show` lacked versions | True: a restore takes later versions from the banks' copies too, and may use their numbers again. They last only in the records of their snapshots, for those lists. The manual promised every schema, and now says so. `RebuildTest.aSchemaThatARestoreForgotComesBackOnlyWithItsSnapshots` |
| A bank's `/v1/snapshots` calls forgotten snapshots `ready` | [Fixed](bugs/bank-calls-forgotten-snapshot-ready.md) |
| A declined schema "took effect while it was no member" | Untrue of a bank that had the schema, left, returned and lost its catalog, as simulation 836 with schemas showed. The coordinators can't tell the two apart, so the message names both |
| `aloof compact` doesn't name the machine on which it fails | Fixed: `ErasureTest` |
| `aloof revoke --certificate` says that an HTTPS certificate "has no role" | Fixed: it names the machine's certificate. `KeyIssuerTest` |

The simulation now restores the ledger from backups, under load and after changes of schema, with up to seven banks (`.ci/simulate FIRST COUNT THREADS restores`). Seeds 0 to 50 passed. In the first eight, one showed that a retired snapshot of a forgotten schema has no version to name. Its list now takes the names of the one in force, and has no values anyway.
It doesn't yet combine such a restore with a bank's loss or a change of members.
