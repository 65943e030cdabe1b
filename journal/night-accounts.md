# Nights and their accounts

## The problem

A bank worked out a run's night from its history and two wall clocks, in `Nights`, `Turns` and `Clocks`. Five known issues of 0.4.0 came from that, each with a test that was expected to fail.
Two were leaks: a lost log's last batch counted nowhere, and narrow windows dated a record. Nobody could state the rule in a paragraph.

## The design

The ledger stamps each run with its night (`ledger.Nights`). A bank opens one account every 12 hours of its own time (`AccountRules`, `BankClock`), and one for each grant. The ledger has every batch's count before it leaves (`Spendings`).
The options below were weighed on paper and against the old tests and scripts. Only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| A night's number | A counter | A restored ledger would use numbers again |
| | The snapshot that began it | Chosen. Restores skip those already, and `--snapshot V` names the night |
| The bank's time | Running time alone | A bank that was down for a day, or runs only at night, would never get its cap |
| | Running time, and for a stop the lesser advance of the two wall clocks | Chosen. One wrong clock changes nothing. Each spending entry saves the reading, or a later catch-up would age it early |
| Two caps close together | Two permits for anyone | A new bank would give two caps in a minute to plain runs |
| | None | A late make-up or a move would still cost a night |
| | One spare, for the schedule only, and off after an upgrade | Chosen |
| A night that comes too soon | The allowance, as before | It fails although the last cap is mostly unused |
| | What is left of the last account | Chosen. At first any number of nights could share it, which an old test caught: ten lists where it allows three. Now one more can |
| A lost log | The ledger records the opening, and the account then counts as spent | One write a night. But it misses runs on the allowance, and a copy made after the opening, and any restore would cost that night's reruns |
| | Ceilings that double | Fewer writes, but a copy made in mid-run looks like a restart |
| | The ledger has each batch's count first | Chosen. It is exact, and replaces five estimates from tallies |
| Windows | Whole days in UTC, or any of the schedule's | The operator sets the schedule, and could bisect with it. Local days would be declined |
| | A few edges for each day, ever | Chosen: one by a window of whole days, and three by the schedule |

## No looser than 0.4.0

Accounts alone let an upgraded bank give more than its policy had allowed. The excuse, that an operator could get as much by setting a schedule, was wrong: the auditors had been promised one cap in 24 hours of other runs.
So a run on an account also counts what all accounts let out in the last 24 hours, but for granted nights and, if it is scheduled, the schedule's earlier ones (`SharedDay`). That holds at every bank, and for points.
With a cap of 100, each as a case of `NightsTest` that failed first:

| 70 records have left in | Room of | Accounts alone | Now, and by 0.4.0's rules |
|---|---|---|---|
| An unscheduled run | Any night 13 hours later | 100 | 30 |
| A scheduled night | An unscheduled one 13 hours later | 100 | 30 |
| A further agreed question by day | The next scheduled night | 100 | 30 |
| A scheduled night | The last night's run, still going after one record | 99 | 29 |

Opening unscheduled accounts 24 hours apart would have mended only the first two rows. It would also fail a daily job that starts a minute early, and take away the second list that 0.4.0 gave after 12 hours.

Two differences stay. In each a run may get its list that had only the allowance, but the most that can leave in a span of time is no higher:

- **One early scheduled night has the rest of the last cap.** It opens no account, and under 0.4.0 a rerun or make-up could use that rest at the same hour.
  Taking it out was tried, and failed eight cases that 0.4.0 had already: the night after a late one shared its cap there too. The only difference is that the night needn't have been due 12 hours later.
- **A stretched window doesn't wait longer.** The wait limited the hours that lists cover, and not the records: usual windows had a cap every 12 hours, and stretched ones get no more (`stretchedWindowsGetNoMoreCapsThanUsualOnes`).

## What it costs, and what is left

- Each batch waits for a round trip to the coordinators and one write there. That was not timed. If it shows on a real network, let the ledger's write overlap the bank's own.
- Four well-chosen edges still date a record to 90 minutes, or confirm a guessed time. The bank's history shows each.
- Until 0.6.0, [the last day's reruns](bugs/nights-old-reruns-cost-the-first-night.md) counted against the first night after the upgrade.
- The first window with a new edge after a gateway's start reads the bank's whole history.
- A run that is under way during the upgrade has no night.
- A lone coordinator still has one clock, which is now under the README's limits.
- `--budget`, `--points`, `--scores` and `--member-runs` stay, since dropping them would loosen stored policies. The manual lists them apart.

Several questions in one run will add several `Use`s to one account. A first run that needs several caps goes on with a new snapshot each night, so an account needs no link to the one before.

## Leads

**A rerun of an older night, or a short make-up, takes the night's turn.** Neither is stamped with a night now, and the rerun of a committed list opens no account. Two questions of one window share their place. `NightsTest` has all three.

**A full region discloses under the floor.** It did, logged and within the cap. Records disclosed for a top of 200 of 20,000, with regions scaled to hold 250, in three or four runs each:

| Workload | Roomy | Full, before | Never under the floor | Only when blocked |
|---|---|---|---|---|
| `plans`, after a list of 200 records | 594 to 604 | 689 to 972 | 599 to 604 | 584 to 604 |
| `niches`, cold | 325 to 334 | 399 to 475 | 337 to 340 | 336 to 352 |
| `plans`, cold | 597 to 604 | 1,066 to 1,408 | 988 to 1,095 | 1,127 to 1,981 |

The last column was chosen. By reading, the one before can leave a run without work, when a region is full of records under the floor. Cold `plans` is no better: a full region must offer before it has seen the bank's best records.
Only regions that can give records back would end that. A real region holds 1.2 million records of 40 features.
A first try with 10 neighbors on `gauss`, `cards` and `niches` showed no difference at all.

Those few runs made cold `plans` look worse, so it was counted again on 16 data sets (seeds 5 to 20), twice each when cold. The lists were all equal.

| Records disclosed | Before: least, median, mean, most | Only when blocked |
|---|---|---|
| `plans`, cold | 1,016; 1,263; 1,503; 3,765 | 1,064; 1,258; 1,541; 3,744 |
| `plans`, after a list of 200 records | 657; 678; 694; 931 | 571; 592; 591; 604 |

The cold difference is noise: the same code on the same data gave 1,188 and 2,869. The other case gains on all 16, so the change stays. Without it `FullRegionTest` fails, with 687 against 604.
