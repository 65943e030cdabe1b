# A catalog that is behind could replace a restarted node's index

**Found by** a model, reading the indexer for [another failure](tests-index-killed-before-its-manifest.md).

**Showed as** a stored index and its neighbors replaced by the index of no records, on a simulated disk. Fourteen restarts of a real node did not show it. It changes no list,
but costs a build, and the leases that spare a bank's records.

**Cause** A node that has just started takes the catalog from any member, also from one that is cut off or still replaying its log. The background took that position for the newest,
found the stored index far from it, and rebuilt. Runs on an old snapshot already left the newest index in place.

**Fix** The background leaves an index alone that has served a later position. One that describes an erased piece is still rebuilt when that is due, as after a lost history.

**Test** `IndexerTest.soDoesACatalogThatIsBehind` failed before the fix. `theIndexOfALostHistoryIsReplacedThoughItsPositionIsHigher` checks the exception.

**Cost** A node that outlives its catalog's history may rebuild in the background five minutes later than before.
