# The last reading of changed tests

Read by a model that wrote none of the changes, and ran none of them. It covers the tests from b6bc4bf3 to 48458bb3, one earlier change, one fault script and the history checker.

## Tests

| Test | Change | Ruling |
|---|---|---|
| `SafeguardsTest` | Restores from the bank's own folder, and sees the wait with it | As strict, and the revoked key must now be refused before the take-over. backup.md says that a backup key waits for the coordinators |
| `OldMemberTest` (cc43288a) | Confirms the bank after the ledger's restore | As strict. It is the runbook's step for restarted gateways, and no assertion changed |
| `CasesTest` | One case is split around a known bug's | Stricter: both parts also require `lacks` |
| `RebuildTest` | Requires more of a message | Stricter |
| `RestoredLedgerTest`, `WebStateTest`, `SpendingsTest`, `NodeSolverTest`, `Scanned` | A shared method, or another signature | As strict. The expected values are the same |
| `DeletionFileTest` | Five patterns in place of one | Stricter. The refusal of a format without its column is still required, from the method that the command and the API call |
| `RareSpellingsTest` | A known bug passes, and ten rows step by 7 in place of 1 | As strict on counting ten rows. One old input, ids from 2 beside values from 1000, had to load and is now refused. Its bytes have two meanings, so loading.md asks for an option, and `TrailingSeparatorsTest` requires that refusal |
| `LoadsPageTest`: a dropped record | Requires the earlier score with the earlier values, and no values after a retirement | As strict: no score stands beside other values. analysts.md and the changelog say so |
| `SplitUpdatesTest` | Only additions | |
| The simulation's `Membership` | [One more excuse for a refusal](policy-after-a-loss.md) | **Looser, and rightly.** runs.md lets a stricter policy overrule a looser change since the loss. It needs a loss and a missed schema, and excuses no wrong list |

Every added test asserts something. Those of the solver are seeded, and those of the pages and PostgreSQL wait for a state. Two remarks:

- `LoadsPageTest` requires 200 of each export while a retirement arrives. An export asks twice whether its snapshot is retired, and gives 409 if that changes in between. The moment is very short.
- `@KnownBug` accepts any failed assertion, also one in the set-up. So the new known bugs in `CasesPageTest`, `ForecastTest` and `PostgresTest` could fail for another reason unseen.

## The script `feeds-full-holder-stops-erasure`

The refusal is what "Wrong units" in loading.md promises, both at 9b6bd42f and now. The stored `f0` has a geometric mean of 37.6 and a deviation of 90. The load's has 0.53 and 1. So size and spread both move far more than 20 times, with over 100 values on each side.
The changelog lists a feature that rises with the id, as `f0` does, among the cases that used to pass.

The copy is as strict. It only adds `--accept-drift` to that load, which turns off only the check of units. Rows, seed, waits and verdict are the same. Its two logs show the full disk and no copy left. This reading did not run it on the old release.

## The history checker, since 309762df

The journal's difference is that of the changed copy. Its log shows all 51 planted errors flagged.

| Change | Reason | Ruling |
|---|---|---|
| Only an image from after under a new id excuses a lone one from before | changes.md, Operations | As strict. More loads must be refused, and only those may be |
| A change of id at the stored version is refused | The changelog, Changes and undos | Stricter, and checked both ways |
| Most changes of id go to 600 spare ids | Otherwise the first rule refuses most of them | Sound. A tenth still use the old ids |
| "passed over rows" matches without "has" | The message says "may have" | As strict. The refusal still needs its ground |
| A batch may be logged under two runs | [Late ids get a second run](../bugs/trace-batch-omits-stored-score.md) | Looser only for ids that were absent around a batch without a snapshot. Each must still be logged. The manual promises no single run |
| An emptied bank's export may have pseudonyms | The changelog, The pages | Looser only before the restore and with `lacks`. Ids, order and scores must still match. It is [an open bug](../bugs/emptied-bank-shows-pseudonyms-as-ids.md), which the checker no longer flags in exports |
| A panel may lack its attributes while `details` is `pending` | The API's description says to ask again | Looser only with that sign, for 16 tries or within 30 s of a fault |
| A removal's message, and the time of a planted refusal | | No rule changed |
| The hub is emptied again if its restore is refused as not empty | The runbook pauses the operator's jobs, and the clients' may be under way | **A little looser.** Nothing checks that one was, so a wrong refusal that doesn't repeat leaves only a note. Lists and data are checked as before |
