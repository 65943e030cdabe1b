# R's row names shifted every cell

**Found by** the tester of clients, a model.

**Showed as** A file of `write.table` with an empty last column loaded its row names as ids, and overwrote record 1.

**Cause** One more field on every row was taken for a trailing separator.

**Fix** Such a file is refused if its first 100 rows also make records when read from their second field, or if only their first field is quoted, as R does it. A deletion is checked too. A first form of that refused a sound file, so it now looks at the schema's features, though it doesn't read them.

**Test** `CsvLinesTest.rowNamesDoNotPassForATrailingSeparator`, `DeletionFileTest` and `RareSpellingsTest.rQuotesItsRowNamesAndNoNumber`, which failed before the fix.

**Later** Without quotes, and with a feature as the empty last column, the file was still misread. It is now refused if its shifted ids all differ, and either the schema lets that feature be empty or the first field counts ten or more rows from 1. The two tests after the expected failure in `RareSpellingsTest` show it.

**Cost** A file with trailing separators is refused if it makes sense both ways, as when its ids count from 1 and its first feature has only different integers.

**Open** for fewer than ten rows, or row names that a filter or a sort has left, if the schema forbids the empty feature. Such a file is a valid load only as one with trailing separators, whose very bytes it has. Refusing it would refuse those.
