# An undo that was given up took back a later load under its key

**Found by** the tester of late requests, a model.

**Showed as** acknowledged rows that vanished. A loader had sent an undo for her failed upload to a gateway that was cut off, and then uploaded the file at another, under the same key.

**Cause** The gateway looks the key up once the catalog answers. `Undo` compared later changes with the load, but never asked whether the load itself had begun after [the request arrived](requests-cut-hides-hang-up.md).

**Fix** It does, and ends with 503.

**Test** `RivalsTest.anUndoDoesNotTakeBackALoadThatBeganAfterItArrived`, which failed before the fix.

**Cost** An undo at a gateway that has not yet heard of the load's start must be repeated.
