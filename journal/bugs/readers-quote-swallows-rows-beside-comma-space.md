# Stray quotes swallowed rows that had a space after a comma

**Found by** the readers tester, a model.

**Showed as:** Of 4 rows with `, ` between their fields, 2 were read.

**Cause:** A last line with a comma before a space was taken for prose, though it was a whole row.

**Fix:** That guess is dropped wherever a row must hold a number. In a deletion by text ids, a field
is prose only if all its commas stand before a space and the header's don't. What then loads is a
well-formed RFC 4180 file with the very form of `k,"Closed.⏎Thanks, Ann"`, so no reader can refuse
it and still take notes of two lines.

**Test:** `CsvLinesTest.strayQuotesSwallowNoRowsThatHaveSpaces` and
`strayQuotesSwallowNoTextIdsThatHaveSpaces`. Both failed before their fixes.

**Cost:** A quoted note whose last line reads as a whole row refuses its file.
