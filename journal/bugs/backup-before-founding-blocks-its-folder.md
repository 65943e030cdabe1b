# A backup from before a site's founding blocked its folder

**Found by** a model.

**Showed as** a backup of the ledger at revision 0, after which each one into that folder was refused as that of a site that has lost data.

**Cause** The coordinators' Raft group can save its state a moment before its first leader founds the ledger. `SiteState.continues` took the later id for another ledger's. A bank's origin was compared in the same way.

**Fix** A state from before the founding has no id to compare. The stamps still tell whether the later one grew out of it. And a backup of the ledger waits for the founding, since the restore of one without an id would found a ledger that no bank follows.

**Test** `SiteStateTest`, two of whose cases failed before the fix. The wait has no test.

**Cost** None.
