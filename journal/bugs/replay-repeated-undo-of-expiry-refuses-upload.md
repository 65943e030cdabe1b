# A repeated undo of an expiry refuses an upload (fixed)

**Found by** the tester of recorded histories, a model, on real processes.

**Showed as** 412 for an old row, after its expiry was undone and that undo sent twice.

**Cause.** A repeat of any link in a chain of undos counted as a repeat of the expiry.

**Fix.** It counts only while the expiry stands.

**Tests:** `RivalsTest.norOnceItIsUndoneHoweverOften`, which failed before the fix.

**Cost.** None.
