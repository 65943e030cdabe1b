# A folder that was set up for one coordinator could not go back to three

**Found by** a model, from reading, and then on the real command.

**Showed as** "coordinator-2 can't be added" from `aloof setup site` with the first hosts file, after a drill's had named one coordinator at a new address. The bank's configs stayed with the drill's.

**Cause** A hosts file that lists none of the old coordinators makes the folder forget them, and coordinators could never be added.

**Fix** Such a file names all coordinators, also if they are more than before.

**Test** `SetupTest.aFolderGoesBackFromOneCoordinatorToThree`.

**Cost** None.
