# A late verdict undid its author's erasure

**Found by** the access tester, a model.

**Showed as** an erased note that came back when a paused gateway went on.

**Cause** `replaces=0` passed if the removal was the author's own.

**Fix** It is refused if it carries a note and the same verdict of hers had its note erased. The page knows when a decision is new, and then names the removal. A paused gateway also drops the changes that waited (access-late-api-raise-overrules-lowered-cap.md), which covers requests without `replaces`.

**Test** `StaffApiTest.aResentVerdictDoesNotUndoItsAuthorsErasure`, which failed before the fix.

**Cost** Giving the same verdict with a note after her own erasure takes the removal's revision.
