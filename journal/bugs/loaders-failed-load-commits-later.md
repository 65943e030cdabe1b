# A failed load committed later, over its correction

**Found by** the loaders tester, a model.

**Showed as:** A load exited with 1. When its link returned, its commit was delivered and replaced a
row that had been corrected since.

**Cause:** A commit was valid for as long as its ticket, a day.

**Fix:** A commit names the last revision that its sender saw, and is not applied if a change that
began after that has committed. A running loader sends it again. Naming the position instead would
have made concurrent loaders turn each other away. A failed load can still commit late if nothing
began after it. No fix can exclude that: a loader that hears nothing can't tell a lost commit from a
lost answer, which is why exit 1 means whole or absent. Such a commit overrules nothing.

**Test:** `LateCommandTest.aFailedLoadDoesNotCommitOverItsCorrectionButCanBeResumed` and
`aFailedExpiryRemovesNothingThatWasLoadedSince`. Written with the fix, and seen to fail with it
switched off.

**Cost:** A load that a later one has passed sends its commit twice. Not timed. The command needs
feature level 4, so it waits until all of a bank's members are upgraded.
