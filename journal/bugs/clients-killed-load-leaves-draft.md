# A killed load left a draft that refused its repeat

**Found by** the tester of clients, a model.

**Showed as** After SIGTERM, a hidden draft of the rejects file stayed in the loaded folder, and the repeat was refused.

**Cause** Nothing removed it, and the folder's rules did not know it.

**Fix** The draft has no name while it is written, and is copied to one at the end. A folder's load passes over one that is left.

**Test** `FoldersTest.aKilledLoadsDraftOfRejectsIsNoData` and `RejectsFileTest.aLoaderThatIsKilledHasNoFileToLeave`, which failed before the fix.

**Cost** The rejects are written twice. A SIGKILL during that copy still leaves the draft. The tester's script waits for a draft to appear, and so can no longer tell.
