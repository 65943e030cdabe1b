# Windowed lists and single scores

From night to night only 3 to 6% of the full list is new. Two smaller questions serve a fraud team better: the most isolated of
yesterday's records against everyone's history, and the score of one record that a customer asks about.

## Where a window acts

The index knows no times, and it stays so: one index serves the full list and every window. A run reads each piece's time column
into a set of references, and turns that into one mask for each block (`Selection`). The ladder's lowest rungs and the classic
bounds start only from masked rows, while searches see all live rows.

So a record outside the window never has a bound and never reaches a region. That settled most of the feared cases without code:
it can't be a tight group's nominee, can't be disclosed, and can't enter the cut-off. Four places did need care:

- Equal records share a slot, and only some may be in the window. "All but the `top` smallest ids are settled" has to count those
  alone, while "more than k copies score 0" has to count them all.
- The forecast's sample and the audit's sample come from the window. The spot check discloses sampled records, so one from outside
  would have been listed.
- The ledger checks a list's length, so the certificate carries the window and the bank's count in it. Sending only min(`top`, count)
  would do for that, but the rungs' tallies give the count away anyway.
- The early stop for a `top` beyond all caps has to count the window, or it would refuse a short list.

Only reasoned, not built: filtering at the top of the ladder would spend the climb on 99 records that can't be listed for each
that can. Letting outside records be nominees could settle a group with fewer disclosures, but discloses records that nobody asked about.

The digest stays that of the list alone. Lists are stored under it, and equal lists should compare equal.

## What it costs

28 million `cards` records, 14 banks of one process, top 1,000, windows of one day (280,000 records). All 17 processes had 8 cores of a
machine whose load was 60 to 100, so only the ratios mean much. Three runs each, in turn. "Compute" is the sum of the rungs' seconds.

| Run | Seconds | Compute | Disclosed |
|---|---|---|---|
| Full list, cold | 4.4 to 6.6 | 38 to 59 | 2,116 |
| Window, cold | 4.7 to 5.1 | 42 to 50 | 1,969 to 1,979 |
| A window not asked before, index kept | 3.0 to 3.6 | 20 to 24 | the same |
| Full list again | 1.4 to 2.1 | 7 to 10 | 2,116 |
| The same window again | 1.2 to 1.5 | 4 to 5 | 1,969 to 1,979 |
| Again with an edge moved by 1 ms, so without the coordinator's hints | 1.6 to 2.0 | 5 to 7 | the same |

I expected more disclosures, since the window's cut-off is under half the full list's (252 against 542). There were fewer.

A window costs what the full list does, like for like, and not a hundredth. Nearly all the work is the searches for about 2,000
candidates, and a window has as many. A new window is slower than the full list's next run, because the full list's candidates come
again and the nodes remember them, while each day's are new. Hints are keyed by the absolute window. Keying them by its length would
hand the floor from night to night, for at most the half second between the last two lines; it was not tried.

## A score is a run that doesn't name its record

Making it a run gives it the policies, the disclosure log, the byte counts and failover for free. The problem is the id: a question
goes to every bank for good, and an id says which transaction a bank is looking into. The options, compared only by reasoning:

| Where the id lives | Why not |
|---|---|
| In the question | Every member learns it |
| Sealed in the question | Needs a key that all of a bank's gateways share |
| Logged for the run before it begins | A declined run would use up the cap, and the log would say that a record left which never did |
| In the active gateway's memory, while the caller waits | Chosen. After a failover the caller's retry tells the successor, under the same key |

The last also means that nobody else can make a bank score a record. The gateway's part is the audit's with one suspect
(`ChosenNominator`). The run ends with the exact distances, without ids or certificates, in a status of its own, so that nothing
that looks for committed lists can mistake it for one.

A member that may choose one neighbor gets exact distances to a foreign record, and d + 1 of those locate it, well within 100 scores a
day. So by default a bank admits only 50 neighbors or a standing question's.

On the same cluster 14 scores took 0.13 to 0.33 s from the request to the end, four of them on a new
snapshot, with 15 to 26 KB between sites. Beside a running list of 5,000, two took 0.19 and 0.40 s. The whole command took 2.7 s once
under that load, nearly all of it its own process's start. No probe precedes the exact searches, as they were quick enough without.
