# R's row names shifted every cell

Open in part. **Found by** the tester of clients, a model.

**Showed as** A file of `write.table` with an empty last column loaded its row names as ids, and overwrote record 1.

**Cause** One more field on every row was taken for a trailing separator.

**Fix** Such a file is refused if its first 100 rows also make records when read from their second field, or if only their first field is quoted, as R does it. A deletion is checked too. A first form of that refused a sound file, so it now looks at the schema's features, though it doesn't read them.

**Test** `CsvLinesTest.rowNamesDoNotPassForATrailingSeparator`, `DeletionFileTest` and `RareSpellingsTest.rQuotesItsRowNamesAndNoNumber`, which failed before the fix.

**Later** Without quotes, and with a feature as the empty last column, the file was still misread. It is now refused if its shifted ids all differ, and either the schema lets that feature be empty or the first field counts ten or more rows from 1. The last two tests of `RareSpellingsTest` show it.

**Later still** A short, filtered or sorted file is refused too if its ids are serial: they have four digits or more, and keep one distance from the row names. Names may begin at 0, as those of pandas do. `RareSpellingsTest.rowNamesWithoutQuotesAreSeenBeforeAnEmptyFeature`, until then a known bug, and `TrailingSeparatorsTest.serialIdsKeepTheirDistanceFromTheRowNames` failed before.

**Cost** A file with trailing separators that makes sense both ways [needs an option](trailing-separator-taken-for-row-names.md).

**Open** for other ids, if the schema forbids the empty feature and the names don't count ten rows from 1. Such a file has the very bytes of any short one with trailing separators and an integer as its first feature, and is a valid load only as that. Refusing it would refuse those. `TrailingSeparatorsTest.aFewRowNamesAreSeenBeforeOtherIdsToo` is expected to fail.
