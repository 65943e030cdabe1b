# R's row names shifted every cell

**Found by** the tester of clients, a model.

**Showed as** A file of `write.table` with an empty last column loaded its row names as ids, and overwrote record 1.

**Cause** One more field on every row was taken for a trailing separator.

**Fix** Such a file is refused if its first 100 rows also make records when read from their second field.

**Test** `CsvLinesTest.rowNamesDoNotPassForATrailingSeparator`, which failed before the fix.

**Cost** A file with trailing separators is refused if it makes sense both ways. If the empty last column is itself a feature, the file still looks like any with trailing separators, and is misread. So is such a file under `aloof delete`: a first form checked that too, and refused a sound file of an older test. Both stay open.
