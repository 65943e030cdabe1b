# A restore drops the pin of a snapshot that is still being cut

An emptied bank pinned two snapshots that another bank had yet to cut. Its restore then brought the backup's pins in their place. The leading coordinator held the two positions only in memory, so its successor asked again.
The bank never pins a snapshot twice, and refused the whole request. So it pinned no later snapshot either, and runs waited. No list was wrong.

The bank now names a position all the same. The snapshot becomes ready, as it would have under the first leader, and a run on it finds that the bank lacks it.

Seed 47 of `thePromisesHoldWhenCandidatesAreDropped` failed first, and passes. `UncutSnapshotTest` now arranges the scene on purpose. [A later fix](chase-ready-snapshot-that-a-bank-lacks.md) shows such a snapshot as unavailable.
