# A version decided the decimal mark

**Found by** the tester of sources, a model.

**Showed as** Beside versions such as 1767225600.250000, the amount `1.234` in a file with semicolons was stored a thousand times too small.

**Cause** `CsvColumns` took all wanted columns but a few for features.

**Fix** It names the features. Only a draft or a deletion, which has none, looks at other columns.

**Test** `DecimalMarksTest.aVersionShowsNoMark`, which failed before the fix.

**Cost** Such a file needs `--decimal`.
