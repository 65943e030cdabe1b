# A feed's first load after the upgrade deleted files that an undo needed

**Found by** the tester of feeds, a model.

**Showed as** a feed that stopped with exit 2 after the undo of a load by 0.3.0, since a file of hashes was missing.

**Cause.** A file over two days old stays only if a note's list names it. 0.3.0 wrote no lists, and only its last note got one.

**Fix.** While the committed note is an earlier release's, all files in the folder are listed under it.

**Test.** `KeptFilesTest`.

**Cost.** 0.3.0's files stay for 16 more loads.
