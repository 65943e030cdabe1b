# Sound CSV files were refused as rows between stray quotes

**Found by** the files tester, a model.

**Showed as** exit 2 for a deletion's reason with `refunded 1,200 EUR` on its second line, a wrapped list or JSON, and an empty export with a wrapped column name. 0.3.0 loaded them.

**Cause.** [The rule of shape](restored-csv-quote-rule-errs-both-ways.md) counted only separators, and with two columns one is enough. Any line end in a name passed for hidden rows.

**Fix.** Three things that rows between stray quotes don't look like are taken as meant: a line with several words for the id and for each feature,
a field that is one pair of brackets, and a name with no separator after its line end.
Asking for a number in the id's place, as an earlier rule did, would hide the bad row `n/k,3,4`.

**Test.** In `CsvLinesTest`, `aLineWithWordsWhereAllNumbersBelongIsNoRow`, `addressesAndNotesOfSeveralLinesLoad` and `anEmptyExportAndColumnsNamedByNumbersLoad` fail without the fix.
`aWrappedListLoads` came with it, and `strayQuotesHideNoRowWhateverItHolds` has the nearest stray cases.

**Cost.** Stray quotes can hide a row that has several words for its id and each feature, and so could never load. A deletion of text ids with
`refunded 1,200 EUR` is still refused until that row's id is quoted: `refunded 1` may be an id.
