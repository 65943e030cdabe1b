# A Parquet part of no bytes was skipped

**Found by** the tester of sources, a model.

**Showed as** A Spark output with `_SUCCESS` and one part of 0 bytes loaded 200 of its 300 rows without a note, and the day was called complete.

**Cause** `FolderRules` dropped every file of no bytes beside a `_SUCCESS`. That marker speaks of the job, and not of the copy.

**Fix** The exception is gone. One rule is left, `FolderRules.emptyParts`: only a part in plain text may have no bytes.

**Test** `FoldersTest.onlyAPartInPlainTextMayHaveNoBytes`, which failed before the fix. An older test expected no note on an empty CSV part beside `_SUCCESS`, and now names both notes.

**Cost** An unknown empty marker beside `_SUCCESS` now refuses the folder. A plain CSV part whose copy failed at 0 bytes still looks like a part without rows: only a list of checksums or `--expect-rows` shows it.
