# An undo that was given up took back a load that a repeat had acknowledged since

**Found by** the tester of clients, a model.

**Showed as** rows that went after status 200, once a gateway that held the undo was no longer cut off.

**Cause.** A repeat got the first receipt and left no trace, so the undo saw no rival.

**Fix.** The catalog keeps the revision of each load's last repeat, and an undo over HTTP commits only if that is not after its arrival.
**Open:** a repeated undo is answered from a read and still leaves no trace, so a put-back that was given up can overrule it. Nor are repeats of 0.3.0's loads noted.

**Test.** `RivalsTest.norOneThatARepeatHasAcknowledgedSince`, written with the fix.

**Cost.** An undo that overlaps a repeat of its load ends with 503. The saved catalog has a new field.
