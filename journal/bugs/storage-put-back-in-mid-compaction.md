# A compaction erased live rows for a deletion that a put-back had lost

**Found by** reading, after [the same race in loads](storage-bank-put-back-in-mid-load.md). `PutBackInMidUpkeepTest` shows it on a simulated bank. We didn't stage it on real processes.

**Cause** Swaps and expiries were bound to the catalog's history. After all members are put back, the last to start leaves the new history to the others, and can take commands for about a second before that.

| A process outlives the put-back, and | Outcome | Failed before the fix |
|---|---|---|
| Swaps what it planned after a deletion that was lost | Rows that are live again are erased | 4 of 24 seeds |
| Swaps in pieces that the members had stored, and have no more | One copy replaces three | 2 of 3 |
| Expires at a position that is used again | The count is wrong | 3 of 3 |
| Keeps a partition's lost list, since the new one has the same revision | Its next compaction damages the partition | 3 of 3, with the swaps already bound |

For the last three rows the test holds the new history back. Without that, 24 seeds showed no harm in the second and third.

**Fix** Swaps and expiries name `Catalog.life`, and a member also adds its mark to the first of these. A node that sees another life fetches its lists anew.
Such a swap is overtaken, not refused: a refusal would discard the member's mark, so that it refused every swap until its next load.

**Cost** After a member's start, each node fetches its lists once more, and repeats at most one round of compaction. An expiry may count twice.
