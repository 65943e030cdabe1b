# A mended reject lost the zone of a typed time

**Found by** the tester of clients, a model.

**Showed as** A `timestamp` that was rejected under `--time-zone America/New_York` loaded five hours early once mended.

**Cause** Only texts and counts were written as instants.

**Fix** Every time that can be read is, unless it is the version too.

**Test** `PostgresTest.aMendedRejectKeepsTheZoneOfItsTypedTime`, which failed before the fix.

**Cost** None.
