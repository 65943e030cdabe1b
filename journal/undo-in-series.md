# Undoing a series of loads

## The problem

A wrong file that was loaded twice could not be taken back. Undoing the second load restored the first one's rows and reported success,
and undoing the first was refused, because the second and its undo had touched the ids. Compaction kept only one version before the newest.

## Options

| Option | Against it |
|---|---|
| Treat a load of equal rows as no change | It covers only exact copies, and the check would have to read stored values |
| Keep a few versions, each depth in pieces of its own | A limit to explain, and more than seven small pieces that can't merge would be rewritten for ever |
| Keep every version while its load can be undone, and let a history piece hold an id many times | Chosen. It keeps at most one day's loads |

Only the last was built. A load and its undo cancel out, and the undo of an undo cancels that undo. The client works the set out from the receipts.

Release 0.2.0 may already have erased what a series needs, and a missing version reads as "there was no row". So only a load whose receipt
has `keeps_past` looks past cancelled loads.

Notes had the same flaw, and worse: after undoing Tuesday and then Monday, a query's watermark stayed on Monday, so Monday's rows never came
again. A note now keeps 16 versions, each marked when its load is undone.
