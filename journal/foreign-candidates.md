# What other banks' candidates save

## The problem

A record can look isolated in its own bank and be ordinary among all. The **home floor** is the number of records
whose exact own-bank score reaches the final cut-off. Bounds from home alone can't disclose fewer. A gateway has
three ways to go under it:

- **Neighbors**: other banks' disclosed records count among a record's nearest.
- **Triangle**: score(p) ≤ score(q) + k dist(p, q), for any judged candidate q.
- **Shadow**: a record very near a nominee waits a round, in case the nominee's verdict settles it.

## The trial

`ForeignTrial`, in `journal/trials.patch` of commit 7d38d32 (a patch on 1daf681), switches each on and off, and counts
the floor. Runs are in one JVM with 14 banks of 2 nodes, `top` 1,000, 50 neighbors and no cap. The generated workloads
have 19.6 million records, from seed 1. Covertype is the ADBench subset of Covertype, 286,048 records. All variants of
a workload gave the same digest. The machine was very busy, so we give counts only; the two that we repeated came out the same.

Records disclosed, with the shadow rule and, in brackets, without:

| | `planted` | `segments` | `cards` | Covertype |
|---|---|---|---|---|
| Home floor | 6,539 | 6,565 | 2,130 | 186,558 |
| Neither | 6,539 (6,539) | 6,989 (6,980) | 2,130 (2,130) | 186,558 (186,558) |
| Neighbors only | 4,665 (4,653) | 6,330 (6,242) | 2,081 (2,077) | 39,311 (39,362) |
| Triangle only | 5,433 (5,521) | 3,980 (3,504) | 2,130 (2,130) | 35,258 (36,695) |
| Both | 4,270 (4,302) | 3,979 (3,491) | 2,081 (2,077) | 27,509 (28,051) |
| Both, seed 2 | 4,394 (4,438) | 3,924 (3,479) | | |

- With neither, the ladder discloses exactly the floor on three of the four. So the order of work wastes
  little, and any further saving must come from other banks' records.
- Together they save 35% on `planted`, 43% on `segments` and 85% on Covertype, where they also cut the cross-site
  messages from 697 MB to 88 MB and the rounds from 36 to 16.
- Neither can replace the other. Neighbors do most on `planted`, and the triangle bound nearly all on `segments`.
- On `cards` they save 2%. Its floor at this size is itself over the target of 2,000, and [no order of work](fewest-disclosures.md) reaches that.
- The shadow rule doesn't pay. It saves 1 to 2% on `planted` and Covertype, and costs 13 to 14% on `segments` with
  both seeds. A likely cause, not checked: a deferred record's place in the batch goes to one with a lower
  bound, which the final cut-off would have settled.

## Against the floor, on every workload

The goal is to disclose at most the floor plus a quarter, plus `top`. All nine workloads meet it, with all three
rules on and no cap:

| Workload | Records | Home floor | Allowed | Disclosed |
|---|---|---|---|---|
| `cards` | 280,000 | 5,069 | 7,336 | 3,303 |
| `planted` | 280,000 | 9,792 | 13,240 | 3,546 |
| `gauss` | 280,000 | 16,297 | 21,371 | 15,813 |
| `duplicates` | 280,000 | 1,200 | 2,500 | 1,560 |
| `tiny-bank` | 280,000 | 4,770 | 6,962 | 3,176 |
| `segments` | 280,000 | 6,651 | 9,313 | 3,738 |
| `one-hot` | 280,000 | 59,731 | 75,663 | 17,307 |
| `uniform` | 84,000 | 53,279 | 67,598 | 27,390 |
| `timestamp` | 84,000 | 84,000 | 106,000 | 30,397 |

The floor counts ties with the cut-off. Only `duplicates` goes over its floor, and `gauss` gains least from foreign candidates.

## The choice

Neighbors and the triangle bound both stay. The shadow rule is removed, at a cost of 2% on Covertype; it is in
commit 7d38d32 (`LadderNominator.choose`).

That choice was made without `kdd99`. Measured afterwards, the commit that removed the rule raised its disclosure
from 1,705 to 3,308, and lowered that of `duplicates` from 1,560 to 1,183. So the rule does pay on real data with
tight groups, and a form that defers only when the last deferrals were settled would be worth trying.
