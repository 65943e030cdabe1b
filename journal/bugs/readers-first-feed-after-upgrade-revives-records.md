# The first load of a feed after an upgrade took old rows again (partly open)

**Found by** the readers tester, a model.

**Showed as:** Deleted records came back if a feature was a PostgreSQL `bit`, if a hash file of 0.3.0
was partly zeroed, or if a type was widened between the last old load and the first new one.

**Cause:** Bits are now read as numbers, but were compared with hashes of their old spelling. An old
file with too few hashes passed for one whose equal hashes were merged. Old hashes are of the
database's spelling, which a wider type changes.

**Fix:** Bits are spelled the old way for that comparison (`SqlColumn.readLegacy`). An old file
with a run of empty slots too long for chance is damaged (`HashTable.hasHole`). If rows stand where the old
note had some and none of them is known, the load is refused (`TakenRows.legacy`). That catches every
wider id or watermark, and so every replay of old rows. **Open:** a wider feature that respells only
some of the newest rows, as `real` to `double precision` does. Those look just like rows that were
changed, since the old note has neither the types nor the values.

**Test:** `PostgresTest.bitsThatTheThirdVersionTookAreNotNew`, `aNoteOfTheThirdVersionGoesOn`,
`aTypeThatWasWidenedSinceTheThirdVersionMakesNoRowNew` and `HashTableTest`. The open case is
`aFeatureThatWasWidenedInSomeRowsMakesNoRowNew`.

**Cost:** That one load reads its open rows' cells twice. A hole in an old file goes unseen if it
held fewer than about 45 hashes. If every newest row was really changed under its value, that load is
refused too, until one of them is as it was or all have new values.
