# Two overlapping runs end a node with a small heap

**Found by** the solver tester, a model.

**Showed as** A node with 20 million records and `-Xmx256m` ran out of memory in two small runs.

**Cause** As soon as one record was covered, `Covers` took 4 bytes for every record of the shard, in each run.

**Fix** It keeps a hash map of the covered records. The ladder's other memory is still not added up over runs.

**Test** `CoveredRecordsTest.aCoverTakesNoMemoryForTheOtherRecords` failed before the fix. The tester's script passes.

**Cost** 11 to 21 bytes for each covered record, which is more than before where over a quarter are covered. Its speed
was not measured.
