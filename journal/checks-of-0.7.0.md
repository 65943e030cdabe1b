# Independent checks of 0.7.0

The tester, a model, wrote none of the product. It had four cores for 100 minutes, while the solver, the loads and the search kernels were being changed. It found no wrong list, lost record or leak.

## What is promised

[The promises of 0.5.0](promises-of-0.5.0.md) stand, with [0.6.0's changes](history-checker-0.6.0.md). The manual adds these:

| Promise | Checked by |
|---|---|
| T1. A list with `late` ranks its window, and the records of that span before it that `after` lacked or held otherwise. Exactly those are marked | Nights, histories |
| T2. `lateRecords` and `laterRecords` are exact, also for each bank | Nights, histories |
| T3. A rerun gives the same list, and is refused once `after` is retired | Nights, histories |
| T4. The schedule sets `after`, takes in a missed night's hours, and says when it skips late records | Nights |
| T5. No upgrade or schedule loosens a stored policy | A folder of 0.6.0 |
| H1, H2. `find` and `neighbors` give what the bank stored at some moment of the request | Histories, every client |
| H3. A search needs an analyst, is logged without its value, and needs no other site | The API, with all other sites paused. The link's bytes were not compared |
| H4. An unlisted record gets the exact score of a list with older neighbors | The page and the command |
| V1. Sites with one link version work together, and any other is named | Builds with other versions |
| A score without `--snapshot` covers all that was acknowledged, also if it cuts none | 141 scores, each just after a load, an undo, a retirement or a restart |
| Each bank keeps its own credit | The fuzzer, the simulation |
| The timeline's figures, the seconds of a search or a failover, shedding load | Not checked |

## Late records, searches and mixed builds

These ran on f7809565, from the manual.

| Trial | Result |
|---|---|
| The default schedule and caps under a stepped clock in Berlin, with 64,000 records at the end: corrections, unchanged reloads, rows on the edges, undos, a compaction, a bank that is down for a night, two skipped nights, a day of 23 hours, a whole restore, one that lost `after`, a new member and a new scale | All 11 day lists had the entries, scores, marks and counts of a brute force. Own lists were compared on nine nights. Six reruns were the same, and one after a retirement was refused |
| A folder of 0.6.0, through six nights | No late records until the last auditor had agreed, and none again once one had lowered the span |
| Chromium, the API, the commands and Python | Marks, exports, the count of later records, searches from a record and a case, verdicts and the access log were as described |
| Wire version 8 at one bank of three machines, and then at the coordinators too | Lists were the judge's, and loads, scores and an audit worked. A bank with link version 8 left the run incomplete, and status said `VERSION` |

| Found | Now |
|---|---|
| On the Search page Alt+J did nothing, so the next key replaced the open record's verdict | Fixed in 7911f78c, and tried again in Chromium |
| With coordinators of another wire version, commands said only that none could be reached | Fixed in dfa5b0b2. Not tried again |
| A float32's exact value pushed the Share column off a laptop's screen | Fixed in 7911f78c. Not tried again |

## Histories

The independent checker knew no late records, and crashed on a report without `idLeft`. [The difference](history-checker-0.7.0.diff) adds T1 to T3, H1 and H2. It lets `idLeft` be absent only for a run of which a disaster may have taken the bank's entries. Six errors that were planted in a record were each flagged under their rule.

All but 710005 used the plain kernel. With so few cores few runs commit, so each pass says less than one of 0.6.0's.

| Seed | Commit | Options | Requests | Runs committed | Lists with `late` | Alarms |
|---|---|---|---|---|---|---|
| 710001 | f7809565 | `--nodes 3,1` | 5,423 | 71 | 15 | Five, for an option `--late` that the new client had made up |
| 710002 | 157febd8 | `--disasters all --nodes 3,3`. It met `old_ledger`, `restore_old` and `restore` | 6,554 | 44 | 13 | None, after the rule for `idLeft` |
| 710003 | 157febd8 | Five banks | 10,290 | 25 | 3 | None |
| 710004 | b0ec7467, shrunk | `--nodes 6,2 --rows 2500` | 3,477 | 29 | 3 | None |
| 710005 | 601f6f35 | `--caps default --nodes 3,2 --rows 4000` | 2,986 | 12 | 4 | None |
| 710006 | b8b5f71f | `--disasters put_back,lost_hub --schemas 2 --ids text --nodes 3,1` | 4,871 | 12 | 4 | One: an audit of an own list that a put-back had taken. It is a known false alarm, and the rule stays |
| 710007 | 501141f7 | Five banks | 6,501 | 15 | 2 | None |
| 710008 | ce53d985 | The default banks and faults, for 130 s | 2,173 | 17 | 4 | None |

[The project's own check](../docs/history-check.md) passed on 2b5795fe with seed 7201, two banks of three and 24 faults, but no lasting ones. It committed 72 runs, and ranked 203 late records.

## Other checks

Small data takes none of the paths that were added for large nodes and banks. So a **shrunk** build lowered their thresholds: deep probes, fringes, relays, packed bundles, help for slow nodes, hasty waves and cells of 24 records. Whether each path was then taken was not counted.

| Check | Commits | Result |
|---|---|---|
| Nights of real processes with the vector kernel, 5% of each day a night late, and a process killed from the third on: five of 700,000 `payments`, three of 240,000 `duplicates` on banks of four, and three of 500,000 `payments` | 2b5795fe, a03b2048, ce53d985 | Full, day's and own lists, also with older neighbors, were right to the bit. The judge's program got masks for the window and the neighbors |
| The simulation: seeds 9,100,000 to 9,100,199, and 30 at a time from 9,210,000 on, with `in-waves`, `runbooks`, `restores` or shrunk | f7809565 to b8b5f71f | 380 of 380 passed |
| A fuzzer in one JVM with real threads: uneven banks, caps, own lists, guided days, failovers and reruns against brute force, and from 2b5795fe on against the credit. About half were shrunk | 157febd8 to 8625c4dd | 447 of 447 passed |
| The scripts of earlier bugs that lie nearest to the changes | 157febd8 to 501141f7 | 28 of 28 were right |

**Not done:** 5,000 seeds of the simulation, which take about 280 minutes of a core; the other 235 scripts; `--disasters all` after 157febd8; and anything on more than one machine. The solver's changes between ce53d985 and 8625c4dd met only 16 seeds of the fuzzer.

## Changed tests

The tester read the changed tests of the larger commits from f7809565 to ce53d985, and not of every commit.

| Change | Ruling |
|---|---|
| [The old drivers' tests](changed-tests.md#when-the-old-drivers-were-deleted) | Each has the counterpart that the table names, or tested only deleted code. The planted bugs were compared by name, and not run |
| `FullRegionTest` | Looser, as the table says: nothing limits a gateway's open records |
| `SolverCasesTest` | Stricter: two known bugs became tests again, with their old limits |
| `VoucherWatch` keeps a handle's rings when it is shown later | As strict. A claim without rings never gave a limit, and a count for a handle that has had none still fails |
