# A fifth open list starts a storm of searches

The load tester, a model, had 200 analysts open eight lists. The gateway grew to thousands of threads, and hardly anybody got an explanation.

The cache of searches kept four, running ones included. A fifth list evicted one without stopping it, and its next reader started another. The fetches of attributes had the same form.

Both now use `SharedWork`. Running work is never evicted, at most four keys run at once, and a reader who finds no room gets "pending".
Results are kept by their size, up to 64 MiB for each kind, and at least four. A larger count alone would only have moved the storm.
We left out a queue, since each waiting entry would hold its whole list.

`ExplanationsTest.manyOpenListsAreSearchedOnceEachAndFourAtATime` counted 48 searches where 4 were due.

A fifth list now waits for a search to end, and a gateway may keep more results on its heap.
