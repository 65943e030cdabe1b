# An added machine was retired from its start

**Open.** No fix has been tried.

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** a new machine without pieces, and a status of `ok`.

**Cause** After a move to fewer hosts the folder forgets a name, and `aloof setup add` gives it out again. The catalog still has it as retired.

**Fix** None yet. The folder could keep its highest number.

**Test** None yet.

**Cost** None.
