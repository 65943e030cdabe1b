# A folder loaded without a file that its list names

**Found by** the sources tester, a model.

**Showed as:** Exit 0 without `b.dat`, `b.txt`, `part-00001` or `late/a.csv`, without any file of a list in UTF-16, and without a shard named like `train-00002-of-00003-9a1b.csv`.
Sound folders were refused too: one named `base_31122026`, one with a manifest in JSON lines, and one with the checksum of the `.tar.gz` that it came from.

**Cause:** A text in a list counted as a missing file only by eight extensions, and a path counted as found by any of its ends.

**Fix:** A text also counts if it has the extension of one of the load's files or, without one, its name but for the numbers. Two lines can't name one file by two paths.
In JSON they still can, since an entry often has both a name and an address. Shards are counted by their numbers.

**Tests:** `ManifestsTest.aFileOfAnyNameIsMissed` and the three after it, `FoldersTest.aDateIsNoTransactionsNumber`.

**Still open:** A Hive transaction past ten million whose number reads as a date is not known by its folder's name, so the table's old rows can load. Refusing such names would refuse the far commoner folders that are named by dates. `FoldersTest.aTransactionWhoseNumberReadsAsADateIsRefusedToo` is expected to fail.
