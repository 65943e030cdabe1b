# A late verdict undoes its author's erasure

**Open.** No fix has been tried, and it has no test yet.

**Found by** the access tester, a model.

**Showed as** an erased note that came back when a paused gateway went on.

**Cause.** `replaces=0` passes if the removal is the author's own.
