# R's row names shifted every cell

**Found by** the tester of clients, a model.

**Showed as** A file of `write.table` with an empty last column loaded its row names as ids, and overwrote record 1.

**Cause** One more field on every row was taken for a trailing separator.

**Fix** Such a file is refused if its first 100 rows also make records when read from their second field, or if only their first field is quoted, as R does it. A deletion is checked too. A first form of that refused a sound file, so it now looks at the schema's features, though it doesn't read them.

**Test** `CsvLinesTest.rowNamesDoNotPassForATrailingSeparator`, `DeletionFileTest` and `RareSpellingsTest.rQuotesItsRowNamesAndNoNumber`, which failed before the fix.

**Cost** A file with trailing separators is refused if it makes sense both ways. If the empty last column is itself a feature, and the ids are text or nothing is quoted, the file has the very bytes of a sound one with trailing separators, and is misread.
