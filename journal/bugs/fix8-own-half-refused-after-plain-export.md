# An update's own second half was refused after a plain export

**Found by** a tester who read the fixes, a model. No release has had it.

**Showed as** exit 2 for the file that began with an id's `INSERT`, after the one that ended with its `DELETE`, if the update changed nothing that the export had stored.

**Cause.** 53144acf doubted a second half whose record was already that very row, to catch [a change of id onto a plain load's record](data6-split-id-change-onto-deleted-id.md). It was a wrong guess that halves in order never meet the doubt: a first half that waits leaves no stamp.

**Fix.** That commit is taken back. Sparing the id whose half waits would still refuse a file that begins with such an `INSERT` and ends with another id's `DELETE`, as any middle file of a stream may.

**Test:** `SplitUpdatesTest.updatesOfAPlainLoadsRecordsMayBeCutAnywhere`, which failed before.

**Cost.** That change of id keeps its old record again.
