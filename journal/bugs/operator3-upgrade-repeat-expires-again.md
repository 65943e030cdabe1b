# A job of 0.5.0 expired again when it was repeated after the upgrade

**Found by** the third tester of operations, a model.

**Showed as** "Nothing changed", and then "Expired 50 records", with `--time-zone` and a date.

**Cause** An expiry of 0.5.0 was [known by its time](sources-keyed-repeat-expires-again.md), and a date now begins in the zone.

**Fix** After a load of an earlier release, any expiry counts as its own, however many changes have followed.

**Test** `ExpireBeforeTest.soDoesAnyThatFollowedTheLoadOfAnEarlierRelease`, which failed before the fix.

**Cost** If such a job died before its expiry and another has run since, the repeat expires nothing.
