# A restored own list stays hidden

The API tester, a model, opened a list at an emptied bank, and then restored the bank. The page and exports went on showing 5 rows of 40.

A lost own list counted as an empty one, and the comparison was cached by its runs' numbers alone.

Reviews, cases and exports now name a lost own list in `lacks`, also that of the night before. That text is part of the cache's key, so the list shows once it is back.
Our first fix overlooked the caches of pages and of explanations, which the tester of the fix, a model, found by reading. `ExplanationsTest` covers the latter.
It costs a lookup in memory for each request.

`CasesTest.aListWhoseSnapshotIsLostCanStillBeExported` failed without `lacks`. The return after a restore has only the tester's script. Outcomes still take a lost list for empty.
