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

So that as many such loads still commit, the clients pair nine in ten images from before with one from after under another id, and six in ten loads accept stripping. They take 400 as final.

`planted.py` has ten more errors for these rules. Its lost list now goes before the last loss of the hub, since no record had a place before the first. All 46 errors are flagged.

## Alarms that remain

- Bugs: `history3-replay-blocks-unrelated-undo`, an undo that is refused as "aborted", and the README's known issues with batched scores, panels, and a schema that a ledger's restore takes back.
- False, and left alone as they aren't about these rules: the keep rule's positions around a restore; 412 for a row under an expiry that was put back; an audit of a lost own list; runs that end because the runbook looked at `aloof banks` too early. So is, arguably, an emptied bank's export before its restore.

## Runs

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
