# A zone name that several zones share was read as the American one

**Found by** a model, while it fixed feeds-lower-case-zone-shifts-times.md.

**Showed as:** Manila's `PST` was stored 16 hours late, Havana's `CDT` one hour late, and Regina's
`Central Time` in July one hour early.

**Cause:** The library picks one zone for each name.

**Fix:** All zones' names were compared for January and July. The abbreviations with two offsets are
bad rows now, and so is a name for the whole year in summer, since most are shared with a zone that
keeps no summer time. `--time-zone` settles any name that its zone has at that time.

**Test:** `EventTimesTest.aTimeThatMightBeMisreadIsRefused` and `theGivenZoneSettlesANameThatItShares`.
Both failed before the fix.

**Cost:** American files with these names need `--time-zone`, and one that mixes Pacific and Central
times needs offsets.
