# A region that is full of candidates fails the run

**Found by** the solver tester, a model.

**Showed as** `--top 57000` with 1,024 features ended `failed`: "records are open, but nobody has work".

**Cause** A region's size counted the records that had left. They stay for the whole run, so disclosures never made
room.

**Fix** Only open records count.

**Test** `FullRegionTest` scales the reported size, and failed with that message before the fix. Its first version
passed without the fix: with 6,000 records no climb was needed once the region was full. The tester's script passes.

**Cost** A region can hold its limit of open records beside its candidates.

That code and its test have since [been deleted](../changed-tests.md#when-the-old-drivers-were-deleted).
