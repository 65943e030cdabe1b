# Searching only what has changed around a candidate

## The problem

With [its own records' neighbors carried over](next-night.md), a node still spent half of the next night on
the candidates: 2,100 probes and 1,900 exact searches, of which 98% were for the same points as the night before.
We had refused to cache them, for two reasons. A node must keep no trace of another bank's record that could
identify or locate it, and no published distance should come from an earlier run.

## Options

| Option | Verdict |
|---|---|
| The coordinator keeps the distances | Refused again: scores would rest on earlier runs |
| Each node keeps one unlabelled set of the records that were near any candidate | Not built. Nothing says that the set is complete for a given point, so it can speed a probe but not replace an exact search |
| File each search under a hash of the point | Refused. Anyone with the node's memory could test a guessed record |
| The owner issues a ticket with each candidate | Not built. It works, but a new field would leave the bank, and every gateway would need a key |
| File it under a hash salted by the coordinator | Built: `solve.Salts`, `index.Ball`, `index.Revisits` |
| A second small index for the night's arrivals | Not needed. No block mixes records of two nights, so `Index.from` is a view of the new blocks |

A note holds the references of the node's own records within a radius, and that radius. Stored records never change, so
"every live record older than X and not in this list is at least this far" survives deletions. The next search measures the
listed records from their stored values, searches only the newer blocks, and falls back to a full search if the wanted radius
passes the note's. One radius and some of the node's own records can't locate a point, as 41 distances can.

A run at an earlier snapshot revives records that no note has accounted for, so it starts without notes.

## Results

14 banks of 2 nodes of a million records, in one JVM on 8 busy vCPUs, in core-seconds per million:

| | Cold | Next night |
|---|---|---|
| `cards` | 1.8 to 2.3 | 0.39 to 0.75 |
| `planted` | 2.9 | 0.83 to 1.07 |

Notes answered 96 to 98% of the 52,000 exact searches. Cutting the view of new blocks for each request was 13% of the samples, so it is
now made once.

The radius moves a little each night, so a full search looks farther than asked. With 300,000 records a node:

| Factor on the squared radius | Full searches on nights 2, 3 and 4 |
|---|---|
| 1 | 6,640, 5,366, 4,320 |
| 1.015 | 2,184, 1,460, 1,368 |
| 1.03, kept | 2,066, 1,272, 1,192 |
| 1.06 | 2,064, 1,268, 1,190 |

**We expected this to meet the target, and it didn't.** On real processes `cards` took 0.97 s against 2.18 s cold, and `planted` 1.76 s
against 3.0. The solver's threads were only 36% of the next night's samples. The rest was calls, TLS and compiling,
which led to [the precedent](precedent.md).

## The review

A second reader, a model, ran ten-night histories against brute force with upserts, compaction, earlier snapshots and stand-ins
(`SolverHistoryTest`, and 434 further seeds), and found no wrong list. Of 25 mutations of this and the precedent, six passed the
tests that we had written, and its tests catch them. It also found that a full shelf let its entries grow, and two claims in the
privacy page that were too strong.
