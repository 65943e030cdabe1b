# A refused load aborted another under its key

**Found by** the fixer of late writes, a model, by reading.

**Showed as** "The load was aborted and stored nothing" for a good upload, while one with a bad row ran under the same key.

**Cause** Both have one ticket, and only a refused etag left a shared ticket alone.

**Fix** So does any refusal under a key that the user gave.

**Test** `SharedKeyTest`, which failed before the fix.

**Cost** If a key was begun twice, a refused load's pieces stay for up to a day, as those of one that dies do.
