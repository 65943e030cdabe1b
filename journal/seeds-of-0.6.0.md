# The simulation's new seeds on 0.6.0

Of every 20 seeds, 11 were plain, 5 had `runbooks`, 2 `restores` and 2 `schemas`. A seed takes about three seconds of a core.

| Commit | First seed | Seeds | With `runbooks` | Failed |
|---|---|---|---|---|
| 309762df, plain and `schemas` alone | 40,000,000 and 43,000,000 | 500 | 0 | 1 |
| 309762df | 44,000,000 | 3,178 | 792 | 1 |
| 8d3e5f3e | 45,000,000 | 6,934 | 1,733 | 2 |
| 48458bb3 | 46,000,000 | 1,033 | 259 | 0 |
| 1a084ca2, which has the last fix | 47,000,000 | 4,689 | 1,170 | 2 |
| All | | 16,334 | 3,954 | 6 |

So the aim of 10,000 on the final code was missed. The seeds that were under way when a sweep was stopped are not counted.
No seed had a wrong list, or lost an acknowledged load.

| Seed | Failure | Whose fault |
|---|---|---|
| 44003081 and 45000411, `runbooks` | A bank passed its cap | The product's. [Fixed](bugs/rebuilt-ledger-undercounts-a-day.md) |
| 45005751, `runbooks` | A sound receipt ended no doubt | The product's. [Fixed](bugs/repeated-start-hides-later-loads-from-confirm.md) |
| 43000086, `schemas` | A bank declined a run | The check's. [Changed](changed-tests/policy-after-a-loss.md) |
| 47000373, `restores` | A restore seemed to change the schema | The check's. [Changed](changed-tests/schema-before-a-restore.md) |
| 47003742, `runbooks` | A run ended for a loss that seemed accepted | The check's, as a second model confirmed. `Books` takes any `accept-loss` to cover a loss that the ledger has yet to hear of, and the product rightly doesn't. Not changed, so this seed still fails |
