# Several questions a night, and waiting for feeds

Over ten nights only 27 to 64 of the 1,000 rows were new each night, so the schedule had to hold a windowed question beside the
full one. A fixed time also cuts the snapshot whether or not a bank's load has finished, and nothing said so. The options below were
reasoned, not measured; one design was built.

## What identifies a rolling question

A standing question was a value, `top` and `neighbors`, and a run asked it if the values were equal. With a window that breaks three
things each night: the latest list, the list to compare with, and the policy's "standing".

| Option | Why not |
|---|---|
| Match by name | Changing `top` under one name would compare unlike lists, and a renamed question would lose its history. The first release's lists have no name |
| Match any window of the same length | A member could ask for each day of the past as a standing question, and draw out 1,000 more records each time |
| Match only the last night's exact window | Safe, but "the last 24 hours", asked at noon, would be declined |

Chosen: the ledger decides once, when a run starts, and stores the question on the run. Lists are found by the question without its name
and its times. A window fits if it is the last night's or, for `last`, a later one that has ended. The check that one snapshot gives one
list still uses the exact times, so the archive's index holds both keys.

`days` was not in the first plan. With `last=24h` at 02:00 and feeds that end at midnight, the records from midnight to 02:00 are not loaded
tonight and are before tomorrow's window, so they would never be listed.

The leader does all calendar arithmetic and the command carries the results, because members with different time zone rules must apply
the same state. The command also carries the schedule that it was worked out from, or a change that kept the time would fire with the old questions.

## How a bank says that it is done

| Option | Why not |
|---|---|
| A flag that each night clears | A bank that finishes after the wait has ended would pass for complete on the next night, before loading anything |
| A request to the coordinators | With the link down, a load would succeed and its "complete" would fail |

Chosen: the bank stores the last complete day in its own log, and it travels in the report that already carries the bank's position. The
day only rises, so repeats and backfills are harmless. The price is that it can't be taken back, which is why a future day is refused.

Two things followed. The cap treats scheduled runs 12 hours apart as different nights, so a wait is at most 10 hours. And setting the
schedule during a wait would have moved it to tomorrow and skipped the night, so the ledger keeps a pending night if time and zone stay.

## Who makes an auditor

Only auditors may change the policy, but an operator's token could issue an auditor's. The docs told auditors to watch the list of tokens.
"Issue only the roles that you hold" was the first idea, but operators must issue analysts' tokens without reading lists themselves. So the
role `auditor` is issued only by auditors, who issue no other, and an auditor's certificate gets the first token. Operators still revoke
any token: that loosens nothing, and people leave.
