# A stamp without its version outranked later changes

Open in part. **Found by** the fifth tester of clients, a model, twice: also as `clients5-id-stamp-hides-feed-updates`. The fifth tester of the operator's tools found it too. No release had it.

**Showed as** updates, deletions and changes of id that were passed over for good, once a source had moved from its id to another column of versions.

**Cause.** [The marker](chase-stamp-keeps-erased-id.md) that stands for the id counted as equal to any offered version. A row that is passed over leaves no new stamp, so that never ended.

**Fix.** The offered row has the very id, so the node takes the version from that, behind its pseudonym. The ruling is then the one that the stored version would give.

**Test:** `IdAsVersionTest.anotherColumnsVersionsAreComparedWithTheId`.

**What stays.** An id that was read as a time or a position in hex still counts as the offered version, since the node doesn't know how it was read. `IdAsVersionTest.anotherColumnsTimesAreComparedWithAnIdThatIsADate` is expected to fail: a record that was deleted by hand is not brought back by a later row.
