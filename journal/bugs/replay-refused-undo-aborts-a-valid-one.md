# A refused undo aborts a valid one (fixed)

**Found by** the tester of recorded histories, a model, on real processes.

**Showed as** "The load was aborted" for an undo, while another of the same load got 412.

**Cause.** Requests under one key share a ticket, which the refused one aborted.

**Fix.** An undo or upload that gives way aborts its ticket only if the key was begun once. The catalog decides that as it applies the command, by a new field of feature level 6.

**Tests:** `RivalsTest.aRequestThatGivesWayLeavesAnotherOfItsKeyAlone` and `soDoesAnUndo`, which failed before the fix.

**Cost.** If all of a key's requests give way, its ticket stays open for a day. An upload that is refused for its rows still ends another under its key.
