# CSV rows vanished into one field or the header

**Found by** the clients tester, a model.

**Showed as:** Of three rows, one or none was read, with exit 0: between two stray quotes, with NEL
line ends, and in a file posted by `curl -d`.

**Cause:** Swallowed rows were seen only if the first and the last had one width and a number in a
feature. Nothing looked for rows inside the header.

**Fix:** Widths need not match, empty features count, and so do the lines between. A header is
refused if a line inside it is a whole row. One with no row under it is refused if an unused name is
a number or has another line end in it, or has a digit while the line has no end. Text ids without
any digit, glued to a header, remain a well-formed empty export.

**Test:** `CsvLinesTest.strayQuotesSwallowNoRowsOfUnlikeForms` and
`rowsWithoutLineEndsAreNotTakenForTheHeader`. Both failed before.

**Cost:** An empty export with an unused column named `2026` is refused, as are a few more notes
whose lines read as whole rows.
