# Small files hid card numbers

**Found by** the tester of sources, a model.

**Showed as** Eight files of 250 plain ids let a ninth with 16,001 card numbers load.

**Cause** Each block gave a sample of 256 ids whatever its size, and the samples were added up.

**Fix** Every id is counted, unless pseudonyms hide it.

**Test** `CardNumbersTest.smallFilesDoNotOutweighALargeOne`, which failed before the fix.

**Other ways** Weights would break the bound on chance.

**Cost** A check digit for each id of 13 characters or more that has no letters. Not timed.
