# A drill's folder sent commands to production

**Found by** the operator tester, a model.

**Showed as** a deletion that was meant for a stopped drill, and took 100 records from production.

**Cause.** The copied folder remembered production's members in `keys/*.seating`, and `aloof setup site` left that file.

**Fix.** Setting up a site at other addresses, or writing a key's folder again, deletes it. Naming the file after the listed addresses would also cover edits by hand, but would strand an upgraded folder whose listed machines are all gone.

**Test.** `SetupTest.aFolderThatMovesToOtherMachinesForgetsTheMembersThatItKnew`.

**Cost.** None.
