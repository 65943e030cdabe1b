# Lines that a move had lacked got new names

**Found by** the tester of the fixes for moved sites, a model, on real processes.

**Showed as** nodes 07 to 09, which refused the data folders of 04 to 06.

**Cause** [Our fix](ops-added-machine-is-born-retired.md) skipped forgotten names for a hosts file's further lines too.

**Fix** Only `aloof setup add` skips them. A line stands for the machine that it stood for before.

**Test** `SetupTest.aLineThatAMoveLackedAtFirstGetsItsNameBack`, seen to fail.

**Cost** None.
