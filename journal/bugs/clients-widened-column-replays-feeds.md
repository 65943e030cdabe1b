# Widening the watermark's column replayed both feeds

**Found by** the clients tester, a model.

**Showed as** a live record deleted and a deleted one back, after `DATETIME` became `DATETIME(6)`.

**Cause** The hashes were of the database's spelling of a value, which pads it to its type.

**Fix** `RowKey` and `RowHash` hash values without that padding. The first load after the upgrade compares by
the old hashes and stores the new.

**Test** `WatermarkCases.widerTypesMakeNoRowNew`, which failed before the fix, and
`PostgresTest.aNoteOfTheThirdVersionGoesOn`.

**Cost** The note's format. That first load fetches every key, and must come before any change of types.
