# A CSV part that was cut to 0 bytes passed for an empty one

**Found by** the fixer of folders, a model, by reading.

**Showed as** exit 0 without that part's rows, and only a note.

**Cause** Older jobs write no header into a part without rows, so the name alone excused it.

**Fix** It needs a proof: Hadoop's `.crc` of no bytes, or `--expect-rows`. `_SUCCESS` is none, since a copy may bring that first.

**Test** `FoldersTest.aPartOfNoBytesMayHaveBeenCut`, which failed before the fix.

**Cost** An export with such parts and without checksums is refused.
