# A stored record was called deleted

**Found by** a tester of the pages, a model.

**Showed as** A row without drivers said "It is no longer stored" until the look-up returned.

**Cause** Missing drivers were taken for a missing record, but a long list has none for its later rows.

**Fix** Only the answer of the look-up says so.

**Test** `MishapsPageTest.aRecordIsNotCalledGoneBeforeItIsLookedUp`, which was seen to fail before the fix.

**Cost** None.
