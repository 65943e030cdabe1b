# A replay hindered the undo of loads that shared no id with it

**Found by** the third tester of histories, a model.

**Showed as** a refused undo, after 40 later files had been replayed as one.

**Cause** A receipt listed 32 [grounds](sources-undo-removes-later-loads-rows.md), and beyond those every older change counted.

**Fix** It lists 32 ranges of positions. If there are more, the narrowest gaps are closed, and the refusal no longer claims to be sure.

**Tests** `VersionedLoadTest.butNoneThatItDidNotLoseTo` and `GroundsTest`, which failed before the fix.

**Cost** A change in a closed gap still waits for the replay's undo. Exact lists would have no bound, and the catalog keeps 50,000 receipts in memory.
