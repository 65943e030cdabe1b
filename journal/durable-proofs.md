# One kind of proof between runs

## The problem

Release 0.4.0 had five memories: leases, hints, remembered neighbors, search notes and precedents. Each had its own limit and its own ways to be lost.
A lease needed a radius under cut-off / 3k, lone candidates got none, and a capped run kept nothing. So on 14 million `payments` records each night's full list
sent 4,400 to 4,900 records, and a first run that needed more than one cap never ended.

## What we chose

A proof is a set of rows with three bits of distance each, filed by partition under a handle ([the method](../docs/method.md#proofs)). Nobody owns it. Each run counts the live rows,
and the counts add up through the tree and across banks. Every entry is true by itself, so any copy of a file is safe, however old or partial. That is why holders copy them with no agreement.

| Option | Why not |
|---|---|
| The owner keeps the distances, and the others say which witnesses live | A simulation had it send 30% fewer. But a group's proof would die with its nominee, and a witness would need a name that outlasts compactions at another bank |
| A date until which a bound holds | Unsound, since any id can be deleted |
| The youngest witnesses that suffice | Not built. Searches return the nearest, and times are on other pages. A proof keeps about 2k instead |
| Witnesses known by id and version | Each check would read ids. A place in a piece is tested against a bit set, and a digest of the values finds the row again after a compaction |

## Each step by itself

One JVM, single runs, 14 uneven banks.

| Change | Measured on | Before | After |
|---|---|---|---|
| Proofs for groups and lone candidates | `payments`, 14 million: sent a night | 4,800 | 1,300, with the next row |
| A record cites the candidates that settled it | `payments`, 5.6 million: new on the second night | 3,500 | 300 |
| A member's own neighbors tighten its bound | `groups`, 7 million: new a night | 1,500 | 350 to 500 |
| A proof takes its witnesses from the search that judged it | CPU seconds a million records | 1.27 | 0.14 |

We had not foreseen citations. Most records that stay at home do so because other banks' candidates were their neighbors. Once those had proofs and stayed at home too, their neighbors left in their place.

On the night that the cut-off falls by a sixth, proofs save little: 11,900 left for 13,501. Over those nights 28,500 different records ever left, against 26,020 in 0.4.0.
The likely reason is that candidates which stay at home no longer settle the day's arrivals. Sending all of them again each night would avoid that tenth, but it is the cost that we set out to remove:
3.7 times the records a night, against the same cap.

## What went wrong

- **A row counted twice.** It was a witness of a candidate's first verdict and a member at its second. The property test found a wrong list. `VoucherWatch` now holds every count against the records, since few miscounts change a list.
- **Exact distances lay on other banks' disks.** To settle ties, near misses got exact radii, and witnesses kept their radius. A tester matched 22 of 692 proofs with the input, bit for bit.
  Now a lone candidate's witnesses keep only the ring's number, and its own bank the radii. A number is stored as a huge square, so a proof whose radii are lost is useless and still true.
- **Groups of equal records never got through a cap.** They had no lasting proof, since only a nominee's verdict of 0 settles the ties around them. Giving them ordinary proofs made 1,800 tied records leave once the nominees were deleted:
  no member was open, so none took over. Their proofs now bound the members only while the nominee lives.
- **A least radius from the home bound,** for proofs made before there is a cut-off, was a twenty-fourth at first. Far groups then got rings wider than the final cut-off, and left again each night. It is a thousandth.
- **A day's list made proofs for wide groups.** At 4.2 billion records the largest bank's counts tripled in one night. No arrival could join them, since it lies three radii from its neighbors.
- **A rerun of an old snapshot aged the newer records' entries,** which then weren't followed through a compaction.
- **A fetched copy undid a forced erasure.** Right after a run, a holder that `compact` had tidied fetched a newer file from one that it had not, and kept erased digests for up to 30 s.
  For a minute after a forced erasure, copies are now tidied before they are stored. Doing so always would parse every copy that a long first run sends.
