# A bank that was once restored on one machine kept a group of one

**Found by** the tester of [the fix for copied folders](tools-copied-folders-capture-production.md), a model.

**Showed as** a load that was lost with one disk, in a bank of three. The bank had been restored on one spare machine, and later on three.

**Cause** The first move dropped two names from the configs' members. On the way back they were written as joiners.

**Fix** A site that is put on other machines altogether gets its first three lines as members.

**Test** `SetupTest.aBankGoesBackFromOneMachineToAGroupOfThree`, written with the fix, fails with it taken out. The tester's script passes.

**Cost** None.
