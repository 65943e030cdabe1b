# Nothing limited the snapshots that members made the banks keep

**Found by** a model, by reading. No failure was shown.

**Showed as** a sentence in the page on runs. A member's script that starts runs or cuts snapshots in a loop gets 10 a second with one token, and every bank keeps each for 30 days. Each is a pin in the catalog's head, which all of a bank's nodes follow and which every command copies.

**Cause** Only the number of running runs had a limit.

**Fix** While 10,000 snapshots are kept or being cut, the leader refuses a member's request for a new one. A repeat under its key, a run that names a snapshot, the operator and the schedule still pass. Retiring the oldest instead would break the promised retention.

The limit is shared, since a snapshot doesn't record whose run cut it, so one member can use it up for the others. It bounds the number of snapshots, and not the replaced rows that they hold.

**Test** `CoordinatorTest.onlyTheOperatorCutsSnapshotsWithoutLimit`, written with the fix.

**Cost** With the default retention, members can't cut over 333 snapshots a day for a month.
