# A formula after a semicolon was not guarded

**Found by** the tester of the API, a model, by reading.

**Showed as** `Shop;=1+1` unchanged in the CSV for spreadsheets. We ran no spreadsheet.

**Cause.** The guard looked only at a text's start. A spreadsheet that splits at semicolons begins a cell after each one.

**Fix.** An apostrophe also goes before a formula that follows a semicolon, a tab or a line break, and a loader refuses such an id as guarded. The lead suggested quotes, but to such a spreadsheet ours stand in the middle of a cell.

**Test.** `CsvTest.aFormulaIsGuardedWhereverAnotherSeparatorWouldBeginACell`, which failed first. The old cases of a tab and a return before `=1` moved into it, and expect one more apostrophe.

**Cost.** A note's line that begins with a dash gets an apostrophe in that format.
