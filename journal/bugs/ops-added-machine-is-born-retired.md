# An added machine was retired from its start

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** a new machine without pieces, and a status of `ok`.

**Cause** After a move to fewer hosts the folder forgets a name, and `aloof setup add` gives it out again. The catalog still has it as retired.

**Fix** `aloof setup add` gives a name of which the folder has no key. So a hosts file's lines now stand for the folder's machines in order, not for numbers.

**Test** `SetupTest.anAddedMachineDoesNotGetAForgottenOnesName`, seen to fail. The tester's script now starts the name that is printed.

**Cost** Names can have gaps.
