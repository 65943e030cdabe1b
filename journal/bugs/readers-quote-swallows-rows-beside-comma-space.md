# Stray quotes swallowed rows that had a space after a comma (partly open)

**Found by** the readers tester, a model.

**Showed as:** Of 4 rows with `, ` between their fields, 2 were read.

**Cause:** A last line with a comma before a space was taken for prose, though it was a whole row.

**Fix:** That guess is dropped wherever a row must hold a number. **It is open for a deletion by text
ids**, where any line of prose with as many commas is a whole row too.

**Test:** `CsvLinesTest.strayQuotesSwallowNoRowsThatHaveSpaces`. The open case is
`strayQuotesSwallowNoTextIdsThatHaveSpaces`.

**Cost:** A quoted note whose last line reads as a whole row refuses its file.
