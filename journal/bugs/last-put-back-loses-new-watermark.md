# A put-back lost the watermarks since the upgrade

**Found by** the tester of the last fixes, a model, on real processes.

**Showed as** 25 old rows taken again, after a load of 0.3.0 was undone and put back, and a column's type had changed.

**Cause** [Our fix](feeds-old-idle-poll-defeats-undo.md) undid 0.3.0's polls with their load, and never brought them back. The newer watermarks rested on them.

**Fix** They return with the load, unless their own undo stands. The first try lacked that, which `UndoTest` caught. The second counted an undo that was itself undone, which another tester, a model, showed.

**Test** `LateCommandTest.anOldReleasesPollsGoWithTheUndoOfTheLoadUnderThem` had pinned the wrong watermark. It now expects the newest, and was seen to fail, as was `oneThatWasItselfUndoneAndPutBackReturnsToo`.

**Cost** None.
