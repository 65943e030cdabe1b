# A busy Raft log was called damaged

**Found by** the tester of load and size, a model.

**How it showed.** While a client judged cases of 2,000 records, two or three members at once logged that their folders were damaged and closed their servers. The bank had no quorum for 6 to 20 s.

**Cause.** The scrub listed the segments and then read them. One that was rolled meanwhile was missing, which counted as damage, and a busy log rolled during both looks.

**Fix.** A look that fails gives no verdict if the list of segments or the snapshot has changed since it began. It still looks twice, since a roll cuts the file before it renames it.

**Test.** `LogFolderTest.aSegmentThatIsRolledDuringTheLookIsNoDamage`.

**Cost.** A log that rolls during every look is not judged until it calms down. Its segments are soon replaced anyway.
