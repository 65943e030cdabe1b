# A bad sector in a Raft file ended the node at every start

**Found by** the storage tester, a model.

**Showed as** exit 1 with "Input/output error".

**Cause.** A damaged file was set aside by copying it, and the term's file was read unguarded.

**Fix.** Files are set aside by renaming, and one that can't be read counts as damaged.

**Test.** `DamageTest.aFileThatCannotBeReadIsMendedFromThePeers`, which failed before.

**Cost.** None.
