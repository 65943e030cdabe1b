# A repeated removal got a colleague's revision

**Found by** the tester of recorded histories, a model.

**Showed as** 200 with the revision of a colleague's later removal, when a removal was repeated after a lost answer. With that, the caller could next erase notes that she hadn't seen.

**Cause** A repeat was answered with the newest entry like it.

**Fix** It is answered with the one that followed the revision that it names, if there is one. That costs nothing.

**Test** `WebStateTest.aRepeatedRemovalGetsItsOwnRevisionAndNotALaterRemovals`, which failed without the fix.

**What it left.** The tester of this fix, a model, found that a removal which had never been taken, and named a revision from before a colleague's verdict and removal, still got 200 and that removal's revision. It now gets 412. `ApiTest.ofColleaguesWhoJudgeADeletedRecordAtOnceOneWinsAndAllIsKept` failed before.
