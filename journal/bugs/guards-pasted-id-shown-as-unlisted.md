# A lookup on a retired list took any text for a record

**Found by** the guards tester, a model. The pages' testers, also models, saved a verdict on such a text.

**Showed as** The exported cell `'007-A` of rank 1 was shown as not on the list, and an id that never existed got 200.

**Cause** A reading of the pasted id was passed over only if a search had not found it. Without a search the first reading won.

**Fix** A reading counts only if it is known to be a record: found, listed, dropped or, without a search, judged. If none is, the answer is 404 for a retired snapshot and 503 while the nodes can't answer.

**Test** `StaffApiTest.aRetiredListTakesPastedIdsAndInventsNoRecord`, which failed before the fix.

**Cost** An unlisted record without a verdict can't be opened on a retired list. It had no values there.
