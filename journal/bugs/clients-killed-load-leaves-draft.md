# A killed load left a draft that refused its repeat

**Found by** the tester of clients, a model.

**Showed as** After SIGTERM, a hidden draft of the rejects file stayed in the loaded folder, and the repeat was refused.

**Cause** Nothing removed it, and the folder's rules did not know it.

**Fix** The JVM removes it as it exits, and a folder's load passes over one that a harder end has left.

**Test** `FoldersTest.aKilledLoadsDraftOfRejectsIsNoData`, which failed before the fix.

**Cost** After SIGKILL or a power cut the draft, with its rejected rows, stays until somebody deletes it.
