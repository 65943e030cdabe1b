# The history checker for 0.6.0

The tester of histories, a model that wrote none of the product, changed the rules that 0.6.0 outdates in a copy of the independent checker.
[The difference](history-checker-0.6.0.diff) applies with `patch -p1`. Each new refusal is checked both ways: it must come where the manual says, and nowhere else.

| Rule | Reason | Must be refused | May be refused |
|---|---|---|---|
| A lone image from before | changes.md, Operations | A load that would take one, at a version with fewer images from after | Only that |
| Undos and rows that were passed over | storage.md, Undoing a load | An undo after which a standing versioned load would have taken other rows. The replay judges each such load again after every undo | Also if a standing load passed over one of the chain's ids. For a load that is put back, if a later undo changed an id that it passed over |
| Late writes | api.md, Writes that replace something | A write to a stored id, if a load after its etag passed over an id | Also if one of its ids was ever written |
| No etag after an erasure | The same | An upload without one, after `compact --end-undo` has covered a removal. Only deletions and the keep rule keep the old allowance for erased ids | Only if such a command may have covered one |
| Stripping | loading.md, cases.md | A load without `--accept-stripping` that takes a record's time or attributes for lack of a column | Only that |
| A verdict's answer is its own (new) | `chase-verdict-answer-has-anothers-revision` | A 200 has the saved verdict or removal, and its revision. This was only counted | |
| A change of id that would leave both records | changes.md, Operations | An image from before at the stored version, beside a lone one from after under a new id | Only that |

Later testers, also models, added four narrow excuses: a panel whose details are `pending`, for which the client asks again; an emptied bank's export that says in `lacks` that it has no key; a batch's second run, whose records must be logged too; and an audit that says that its run was lost with the ledger. The harness also empties the hub again if an operator's job got in before its restore.
[A second reader](changed-tests/last-reading.md) checked all but the audit's.

So that as many such loads still commit, the clients pair nine in ten images from before with one from after under another id, and six in ten loads accept stripping. They take 400 as final.

`planted.py` has 18 more errors for these rules. Its lost list now goes before the last loss of the hub, since no record had a place before the first. All 54 are flagged: 52 in the last five records, and two, which had no place there, in earlier ones.

## After the last fix

A new tester ran five histories on 1a084ca2, side by side on an otherwise idle machine, once each. None had an alarm.

| Seed | Options | Kernel | Requests | Runs committed |
|---|---|---|---|---|
| 99001 | `--seconds 270 --pace 2 --gap 15` | Vector | 5,750 | 34 |
| 99002 | `--nodes 1,1,1,1,1 --seconds 270 --pace 3 --gap 50` | Vector | 16,959 | 88 |
| 99003 | `--nodes 6,5 --racks 3 --gateways 5 --coordinators 5 --seconds 250 --pace 2 --gap 14` | Plain | 6,169 | 48 |
| 99004 | `--disasters all --nodes 3,3 --seconds 340 --pace 2 --gap 30` | Plain | 9,031 | 47 |
| 99005 | `--disasters all --schemas 2 --ids text --nodes 3,1 --seconds 340 --pace 2 --gap 40` | Plain | 9,635 | 90 |

The last two each met all five disasters. No whole rack failed in 99003, and only six audits ran.

Before that, 17 histories on 309762df had no wrong list and no lost load, but most had alarms. These led to the four bugs `history7-*`, and showed the verdict at an emptied bank again. Two on d0b5d0df had only the audit's alarm.
Two alarms were not traced, and have not come back: an undo that raced an expiry's undo was refused with the wrong reason (97013), and scores that had been answered were disclosed and logged again across a handover (97008).

Earlier false alarms, which were left alone: the keep rule's positions around a restore; 412 for a row under an expiry that was put back; an audit of a lost own list; runs that end because the runbook looked at `aloof banks` too early.

## Earlier runs

Fourteen histories finished on 55c1e011, with about 81,000 requests, 360 lists, 41 moves and 10 retirements of Raft members. Most used the plain kernel. None had a wrong list or lost acknowledged data.

| Seeds | Options |
|---|---|
| 93001 (old rules), 93011 | Default |
| 93008 | Five banks |
| 93007 | Racks, five gateways and coordinators, moves |
| 93002, 93010, 93012 | `--disasters all`, with moves (93010) or `--schemas 2` (93012) |
| 93003 | Moves, retirements |
| 93006 | Keep rule, retention, takeover, text ids |
| 93009 | Default caps, outages, 7,000 rows |
| 93015 | `wipe_two`, racks, put-backs, old ledgers |
| 93004, 93013, 93014 | Dense writes and undos |

Seed 93005 was stopped, since `restore --from-banks` was refused, probably because a run that was under way had reached the emptied hub.
