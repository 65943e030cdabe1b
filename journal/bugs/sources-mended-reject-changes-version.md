# A mended reject had another version

**Found by** the tester of sources, a model.

**Showed as** With one column as time and version, a mended row of 10:00 in New York counted as 15:00, and outranked its id's deletion.

**Cause** The rejects file respelled the time in UTC and to the millisecond.

**Fix** A version's cell is written as it came, also if it is the time or a feature.

**Test** `TimesAsVersionsTest.aMendedRejectKeepsItsVersion`, which failed before the fix.

**Cost** Such a rejects file needs its source's options for times.
