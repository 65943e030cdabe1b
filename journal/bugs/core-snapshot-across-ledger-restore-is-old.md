# A snapshot asked for during a restore was the backup's

**Found by** the core tester, a model.

**Showed as** `aloof snapshot` printing 1 with exit 0, which was the backup's snapshot 1 and lacked 200 acknowledged records.

**Cause** Emptied coordinators number from 1, a restore replaces a cut that is under way, and the client watched by number alone.

**Fix** The client compares the key of each answer, for runs too, and exits with 1 if it is another.

**Test** `CoordinatorTest.aSnapshotThatARestoreHasReplacedIsNotTakenForTheBackups`. It failed before the fix.

**Cost** None.
