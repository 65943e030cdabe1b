# An abandoned upload or undo overruled a later change

**Found by** the tester that recorded clients' requests, a model.

**Showed as** A client gave up an upload, at a frozen gateway or in its queue, and loaded a correction elsewhere. The upload then committed over it. An abandoned undo likewise removed rows that had been put back.

**Cause** The guard against late commits relies on a sender that stops when it gives up. The gateway is the sender here, and never looked whether its caller was still there.

**Fix** `Hangups` watches the connection of an upload or an undo. After each reading of the bank's state that a commit will name, the loader or the undo asks whether the caller is still there. So whatever she began after hanging up overtakes the commit, and it is not sent again. Ending the loader at the hang-up lost: it leaves a gap while the gateway is frozen, and a load that outlasts a proxy's patience would never end. Helidon's own `idle()` takes 30 s of silence for a hang-up.

**Test** `StaffApiTest.anUploadWhoseCallerHasHungUpIsNotLoaded`, `LateCommandTest.aLoadWhoseCallerHasGoneDoesNotCommitOverALaterOne` and `anUndoWhoseCallerHasGoneChangesNothing`.
The first fails without the watch, and the others without the question.

**Cost** An upload or an undo is its connection's last request, and takes 40 ms more. A client that closes its sending half counts as gone. An undo with a body, which it doesn't need, is guarded only against pauses.
