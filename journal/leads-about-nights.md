# Leads about nights and limits

Testers, who were models, reasoned these from the code of 0.5.0. "Failed first" means that the test was seen to fail without the fix.

| Lead | Outcome |
|---|---|
| Two scheduled questions with one window get no follow-ups | Fixed: a group may hold both if they roll. `ScheduleChangeTest`, failed first |
| A member's make-up without `per-bank` takes the night's place | Fixed [earlier](bugs/caps-late-make-up-passes-the-cap.md) |
| The operator's plain run of last night's window ends the follow-up | Fixed: a night is owed until a run has its window and its whole `per-bank`. That the operator's list is the latest meanwhile is meant. `ScheduleChangeTest` |
| A member's later window counts as the failed night's list | Fixed by the same rule |
| A night that came too soon gets a second cap | Fixed [earlier](bugs/caps-late-make-up-passes-the-cap.md) |
| After a lost log, repeats add up against the budget | Fixed: the ledger keeps the month's distinct count with each run. `LostEntriesTest`, failed first. Runs from before a bank had a budget still add up, which only holds more back |
| A lost change of an agreed question leaves neither | Fixed: the narrower of the two stays. `LostEntriesTest`, failed first |
| The advice for a lost own list names a snapshot that is gone | The advice now also names a new snapshot. That list can't be made again |
| `aloof retention 3m` retires everything | Fixed: refused, as for `expire --keep`. `MissingRecordsTest` |
| `run --question NAME` makes up a `classic` night by the ladder | Fixed: it takes the schedule's method unless one is given. `MissingRecordsTest` |
| A change of the clocks can put a schedule's fourth edge in one day | [Fixed](bugs/clock-change-gives-a-fourth-edge.md), but for a rolling `neighbors-before` and some windows of minutes |
| An edge that moves to midnight stretches a `last=6h` past the agreed window | [Fixed](bugs/moved-edge-stretches-a-window.md) |
| A first `full` goes on drawing from other banks once one is at its cap | Meant: those records leave proofs, from which the next night goes on. Not changed |
| Without the spare night, a night within 12 hours of a late make-up has only the rest of a cap | [No safe fix exists](bugs/nights-late-make-up-shares-the-cap.md) |
| After an upgrade from 0.4.0, the last day's reruns count against the first night | [Fixed](bugs/nights-old-reruns-cost-the-first-night.md). Open for a night that failed before the upgrade |

## The simulation's count of caps

`LimitWatch` took from the bank's log which account had paid. `CapCount` now also bounds the sum from the order of the records alone, and holds each scheduled night to one cap. A refused grant no longer counts as one.

A run that stopped at a cap was excused if it covered more records than the cap, or if any bank had been put back. Now the bank that it names must have logged so much that the run's need passes the cap.
