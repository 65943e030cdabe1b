# One flipped bit made the log say "never left"

**Found by** the guards tester, a model.

**Showed as** "This record has never left" of a listed record, after one bit of `disclosure-index` flipped under a running gateway.

**Cause** The index's checksums were checked once a day, and Lucene doesn't check what it reads.

**Fix** `IdIndex` checks them at each read. A search that finds damage has the index made again, and then answers.

**Test** `DisclosuresTest.aDamagedIndexIsMadeAgainAlsoWhileItsMemberRuns`. A first test that aimed at one id's bytes missed them, and passed without the fix. This one wasn't run without it.

**Cost** Each question by id, and each count after the log has grown, reads the whole index. No run waits for that.
