# A gzip part of no bytes was skipped

**Found by** the tester who chased leads, a model.

**Showed as** `part-00002.csv.gz` of 0 bytes was passed over as an empty part, though an empty gzip file has 20 bytes.

**Cause** The rule excepted only names that end in `.parquet`.

**Fix** The rule names what may have no bytes: `.csv`, `.tsv`, `.psv` and `.txt`. A part without an extension may only if all such parts of the load are plain text.

**Test** `FoldersTest.onlyAPartInPlainTextMayHaveNoBytes` and `aPartWithoutAnExtensionHasTheFormatOfItsLike`. Both failed before the fix.

**Cost** A writer that does leave 0 bytes for an empty Parquet part has its folder refused until those files are removed.
