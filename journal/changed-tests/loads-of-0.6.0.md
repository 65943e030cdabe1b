# Tests of loads that 0.6.0 changed

The fixer, a model, lists them here. [A second model has ruled on them](second-reading-of-0.6.0.md).

| Test | Change |
|---|---|
| `ChangeFileTest.anUpdatesImagesMayComeInTwoFilesInEitherOrder` | Renamed. Its first file deleted a record, which was [the bug](../bugs/loads-record-is-gone-between-an-updates-halves.md). It now expects that file's refusal, checks the records in between, and ends with the same ones |
| `ChangeFileTest.changesAreUploaded` | Sends no etag again, as in 0.5.0. It runs first, before another test erases early |
| `WatermarkCases.soIsOneFromALogThatCountsAnewOnceTheUserSaysSo` | Also checks the records after a refusal and each choice, and that the log then goes on unasked |
| `FoldersTest`, two cases | Their parts of no bytes have Hadoop's checksums now, since [others are refused](../bugs/loads-plain-part-cut-to-nothing.md). The assertions are the same |
| `DryRunTest` | No longer expected to fail. It has the same case, and more |
| `StrippingTest`, `TimesAsVersionsTest` | A helper takes more arguments |
| `RivalsTest.norARepeatedLoadThatAnEarlierReleaseStored` | Its made-up old commit drops the catalog's life too, as those of other tests do. With it, the commit was not applied, and the test failed. The assertions are the same |

`MissingRecordsTest.aLoadWithoutItsTimeColumnDrawsAWarning` expected a dry run to pass where the load is refused. It now expects the refusal, and the warning for a new id.
