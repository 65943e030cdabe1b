# A sound file was refused as one with R's row names

Open in part. **Reported by** a model. It came with 519daca7, [a fix of row names](clients-r-row-names-shift-cells.md).

**Showed as** exit 2 for a CSV file whose ids count from 1 and whose rows, but not its header, end in a separator. Release 0.5.0 loaded it, and no option did now.

**Cause.** The second field was taken for a possible id if its first 100 cells were different integers. Amounts in cents and times in seconds often are.

**Fix.**

- The cells must differ in all of the file's first million characters. Real amounts repeat there.
- Nor are they ids if they are the time column's and read as times, the next field's don't, and a feature would be all empty.
- What is left has the very bytes of R's file. It is refused with `--trailing-separator`, which settles it, also in the API and on the page.

**Not chosen.** Loading every file whose shifted reading breaks the schema, or whose second field is in no order. Each would again store some of R's files under the wrong ids with exit 0.

**Cost.** A short file with ids from 1 and only different integers in its second field still needs the option, as does one with a spare numeric column at its end. One more of R's files is misread: one whose required last feature is all empty, whose ids aren't serial, and which repeats an id after row 100.

**Tests.** In `TrailingSeparatorsTest`, `amountsThatRepeatOnlyLateAreNoIds`, `timesShowWhereTheCellsBelong` and `aFileWithBothReadingsNamesItsOption` failed before the fix. `CsvDeclarationsTest` has the command and the API. `rowNamesAreSeenBeforeAnIdThatRepeatsLate` has the misread file, and is expected to fail.
