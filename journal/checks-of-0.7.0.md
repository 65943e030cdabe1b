# Independent checks of 0.7.0

Two testers, both models, wrote none of the product. The first worked while the solver was being changed, and the second checked the final code.
Neither found a wrong list, a lost record or a leak. All ran on one machine.

The last change of `src` is 406eb2e6, which 5a481d42 has. It differs from b8064d04 only in the start of a renewed certificate, and in two tests.

| Check, once each | Commit | Result |
|---|---|---|
| Histories: default, five banks, `--disasters all` | 5a481d42 | Two passed. The third had [one false alarm](#the-alarms), and passes with that rule mended |
| All 263 scripts of earlier bugs | b8064d04 | All that were right on 0.6.0 are right, and two more. [Two known bugs show](#scripts) |
| The 20 scripts on revocations, HTTPS, upgrades and moves | 5a481d42 | Right |
| The simulation's seeds 9,400,000 to 9,404,999 | b8064d04 | 5,000 passed. Of every 20, 11 were plain, 5 had `runbooks`, 2 `restores` and 2 `schemas` |

**Not done:** the seeds and the other 243 scripts on 406eb2e6; the scripts' controls; histories with default caps, racks or text ids on the final code; and anything on more than one machine. Histories have a few thousand records, so they take none of the paths for large banks.

## What is promised

[The promises of 0.5.0](promises-of-0.5.0.md) stand, with [0.6.0's changes](history-checker-0.6.0.md). The manual adds these. Only the histories and the simulation were repeated on the final code.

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
| Each bank keeps its own credit | The simulation. The fuzzer last ran on 8625c4dd |
| The timeline's figures, the seconds of a search or a failover, shedding load | Not checked |

## Histories

The independent checker knew no late records. [The difference](history-checker-0.7.0.diff) adds T1 to T3, H1 and H2, and nine planted errors. It has two excuses, both only for what a disaster touched: a report without `idLeft`, and the recovery's entry below.
Of the 63 planted errors, 62 were flagged, and one had no place in the two records that were tried.

Each history had six cores, the vector kernel and `--pace 3`. Those with `--disasters all` met all five kinds.

| Seed | Commit | Options | Requests | Runs committed | Lists with `late` | Alarms |
|---|---|---|---|---|---|---|
| 730001 | 5a481d42 | `--seconds 240 --gap 20` | 6,907 | 123 | 29 | None |
| 730002 | 5a481d42 | `--nodes 1,1,1,1,1 --seconds 270 --gap 50` | 17,337 | 100 | 27 | None |
| 730003 | 5a481d42 | `--disasters all --nodes 3,3 --seconds 340 --gap 30` | 9,387 | 83 | 10 | The third below |
| 720001 | 7c39d653 | As 730001 | 7,050 | 133 | 27 | None |
| 720002 | 726c4c56 | As 730003 | 9,188 | 53 | 13 | The first two below |

The first tester ran eight more, 710001 to 710008, from f7809565 to ce53d985, with 225 committed runs. Their only alarms were the checker's or its client's own.

### The alarms

| Alarm | Whose fault | Now |
|---|---|---|
| A search gave a total of 43 with 42 records | The product's | [Fixed](bugs/search-mixes-two-positions.md). All 262 searches of the final histories fit one position |
| In mid-restore a bank called an own list lost, which was back 19 s later | The product's | Open, and among [the limits](../docs/limits.md). The rule stays, and it did not recur |
| "A change of policy replaced one that it had not seen" | The checker's | Mended, as follows |

The client had seen `scores` at 967,745, and the log has its change from that to 190,883. A restore then lost a later, looser change, which [is not made again](../docs/runs.md#a-bank-that-loses-data). The recovery logged 190,883 to 190,883, and the rule took that entry for the client's, by its value.
The rule now passes over an entry only if it is the recovery's, leaves `scores` alone and falls in a disaster of that bank. The same three records were checked again without an alarm, and a wrong `before` that was planted in that very change is flagged. The solver's author, a model, read the change and found it as strict: no client makes such an entry, and every change that moves `scores` is still compared.

## Scripts

They ran up to seven at a time on each six cores. A first pass, from abd91aea to e87e8835, had the same results.

| Script | Result |
|---|---|
| 260 | Right |
| `feeds-full-holder-stops-erasure` | Can't tell. [Its copy](scripts-of-0.6.0.md) is right, as on 0.6.0 |
| `history-K17-one-down-one-restarts` | Shows its [known issue](bugs/history-K17-one-down-one-restarts.md), as on 0.6.0 |
| `reports-pg-jit-slows-partitioned-poll` | Shows its bug, which was found in 0.6.0 and is not fixed: a poll of a table with many partitions took 104 s, and 9 s with PostgreSQL's JIT off |

## The moves' loaders

[The change of `MovesSimulationTest`](changed-tests.md#the-moves-loaders-confirm-their-loads) is sound, and as strict for all that is promised. The manual acknowledges a load only once the ledger holds its position, and the old loaders didn't wait for that.
On the final code the old test fails at seed 22 as described, and the new one passes. With a planted bug that reuses a snapshot after a reported load, the new one fails at seed 13, by the same check.

## The first tester's checks

None was repeated on the final code.

### Late records, searches and mixed builds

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

### Other checks

Small data takes none of the paths that were added for large nodes and banks. So a **shrunk** build lowered their thresholds: deep probes, fringes, relays, packed bundles, help for slow nodes, hasty waves and cells of 24 records. Whether each path was then taken was not counted.

| Check | Commits | Result |
|---|---|---|
| Nights of real processes with the vector kernel, 5% of each day a night late, and a process killed from the third on: five of 700,000 `payments`, three of 240,000 `duplicates` on banks of four, and three of 500,000 `payments` | 2b5795fe, a03b2048, ce53d985 | Full, day's and own lists, also with older neighbors, were right to the bit. The judge's program got masks for the window and the neighbors |
| The simulation: seeds 9,100,000 to 9,100,199, and 30 at a time from 9,210,000 on, with `in-waves`, `runbooks`, `restores` or shrunk | f7809565 to b8b5f71f | 380 of 380 passed |
| A fuzzer in one JVM with real threads: uneven banks, caps, own lists, guided days, failovers and reruns against brute force, and from 2b5795fe on against the credit. About half were shrunk | 157febd8 to 8625c4dd | 447 of 447 passed |

### Changed tests

The tester read the changed tests of the larger commits from f7809565 to ce53d985, and not of every commit.

| Change | Ruling |
|---|---|
| [The old drivers' tests](changed-tests.md#when-the-old-drivers-were-deleted) | Each has the counterpart that the table names, or tested only deleted code. The planted bugs were compared by name, and not run |
| `FullRegionTest` | Looser, as the table says: nothing limits a gateway's open records |
| `SolverCasesTest` | Stricter: two known bugs became tests again, with their old limits |
| `VoucherWatch` keeps a handle's rings when it is shown later | As strict. A claim without rings never gave a limit, and a count for a handle that has had none still fails |
